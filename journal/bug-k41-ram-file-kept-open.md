# K41. A QEMU that was taken over during its launch could keep its RAM file open

**Showed.** From the code, and then with an argument that opens the file in place of a hostile image. QEMU could then resize the file, or hold its lock against the agent.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** QEMU's user owned the file until the launch had ended, and QEMU opens its images before its RAM.

**Fix.** QEMU's own code never gets a descriptor. Looking for one after the launch would not do, since it can hide in a socket.
The file stays root's. The preloaded library gets it open, maps it and closes it before `main`. QEMU finds a decoy at that path, and when it maps the decoy the library moves the real mapping there.
Until then that mapping is `PROT_NONE`, which no release's agent accepts, so a QEMU that mapped the decoy in some other way would fail its launch.

**Cost.** One more mount in each sandbox. A QEMU that an earlier release launched is as it was, until it has moved.

**Test.** `a_qemu_cannot_open_its_ram_file_even_during_its_launch` in `vmm/tests/qemu/sandbox.rs`. `…_cannot_resize_its_ram_file` expected a refusal; it now truncates the decoy, and checks the real file's size.

**Still open.** Two more things that an escaped guest can do. Each has a `known_issue_k41_…`, in `vmm/src/cgroup.rs` and in `agent/tests/neighbours`.

- RAM that arrived by migration is charged to the agent's cgroup, so a guest that has moved can take its RAM's size again. Lowering its limit by that much would kill honest guests, since the charge does not stay put:
  on Linux 6.12, collapsing 64 MiB of such pages into huge ones moved all of it to the cgroup of the process that maps them, and `khugepaged` may do that at any time.
  The pages would have to be allocated from inside the VMM's cgroup, by another process than the agent. That was not built.
- It can grow its writable disks. `RLIMIT_FSIZE` was tried by hand, and is no fix. Under a limit of 1 MiB, `fallocate --keep-size` took 200 MiB of ext4.
  The limit also binds the console and the log, whose offsets only grow: an honest QEMU whose console had reached it died of `SIGXFSZ`, and would otherwise go silent.
  And a qcow2 image's size would have to come from its header, which the guest can rewrite before a move. Give the storage quotas.

A QEMU that an earlier release launched keeps that release's sandbox until it moves, since its user and namespaces are set at its launch. `checks/findings/host/k41-old-sandbox.sh` shows the first release's still running as root after an upgrade.

A VMM of `kind = "process"` runs as root. That is no bug: it is the operator's own program.

**Second reader.** The decoy was `/ram`, so no QEMU started on a host whose `memory_dir` is at or under `/ram`. It is now `/dev/decoy`: `the_tmpfs_may_be_mounted_at_slash_ram`.
With odd sizes, QEMU 10.0 had one mapping, of the agent's file, and the guest's kernel was found in that file. From reading: once the RAM is mapped QEMU's descriptor is `/dev/null`, as before, so a discard or a remap cannot reach the decoy.
The adapted test is as strict. QEMU 11.1 was not run.

**Second reader, of the decoy's name.** That test fails with the old name. The rest was only read, and nothing was found.

**Second reader, of the open two.** The first one's test made a whole move in the emulated machine, and failed by chance in 5 of 16 runs at a load of 200, some of them with a smaller guest or one vCPU. In the two that were traced, its connections were not made within 10 s.
It now confines a process and stores the pages by the same calls, with no clock, and asserts the same.

**Second reader, of the old sandbox's script.** It showed its bug in 5 runs of 5.
