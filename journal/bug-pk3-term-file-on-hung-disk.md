# PK3. No agent restarts while the disk of its term file hangs

**Showed.** With that file system frozen, an agent was killed after a controller's save. Each new one said "another agent is using it".

**Found by** the tester of the operator's tools.

**Cause.** The thread that writes the term waits in the kernel, beyond `SIGKILL`. It shares the process's descriptors, so the lock of `state_dir` and the ports stay taken.

**Open, with no attempt yet.** That thread, and the audit spool's, could have a descriptor table of their own (`unshare(CLONE_FILES)`), or be processes.

**Test.** `host/term-file-on-hung-disk.sh` is expected to fail.
