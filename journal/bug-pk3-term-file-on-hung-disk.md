# PK3. No agent restarts while the disk of its term file hangs

**Showed.** With that file system frozen, an agent was killed after a controller's save. Each new one said "another agent is using it".

**Found by** the tester of the operator's tools.

**Cause.** The thread that writes the term waits in the kernel, beyond `SIGKILL`. It shares the process's descriptors, so the lock of `state_dir` and the ports stay taken.

**Fix.** A child, `sh`, does each write (`http/src/term_file.rs`), and the thread only waits for that. The children take turns by `flock`, so a dead agent's write cannot land after its successor's.
A descriptor table of the thread's own was not tried. It would free the lock and the ports, but the process would still not end, so systemd would not restart it.

**Cost.** Five short processes for each write, of which there are at most ten a second, and only while a controller saves. The agent needs `sh`, coreutils and `flock`; without them it warns.

**Test.** `host/term-file-on-hung-disk.sh`. Without the fix the agent outlives `SIGKILL`.

**Still open.** Any other thread that writes to a hung disk holds its process in the same way. The audit spool's does so at the agent's first start, and while the log is stuck too: `host/term-file-on-hung-disk.sh spool` is expected to fail.
By reading, so do those that keep a moving domain's records under `/var/lib/libvirt`. No fix was tried for these.
