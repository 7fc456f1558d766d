# K41. A QEMU that is taken over during its launch can keep its RAM file open

**Showed.** From the code, and then with an argument that opens the file in place of a hostile image. QEMU could then resize the file, or hold its lock against the agent.

**Cause.** QEMU's user owned the file until the launch had ended, and QEMU opens its images before its RAM.

**Fix.** QEMU's own code never gets a descriptor. Looking for one after the launch would not do, since it can hide in a socket.
The file stays root's. The preloaded library gets it open, maps it and closes it before `main`. QEMU finds a decoy at that path, and when it maps the decoy the library moves the real mapping there.
Until then that mapping is `PROT_NONE`, which no release's agent accepts, so a QEMU that mapped the decoy in some other way would fail its launch.

**Cost.** One more mount in each sandbox. A QEMU that an earlier release launched is as it was, until it has moved.

**Test.** `a_qemu_cannot_open_its_ram_file_even_during_its_launch` in `vmm/tests/qemu/sandbox.rs`. `…_cannot_resize_its_ram_file` expected a refusal; it now truncates the decoy, and checks the real file's size.

**Limits.** This entry also named two things that [docs/security.md](../docs/security.md) states and that were not changed. RAM that arrived by migration is charged to the agent's cgroup,
so a guest that has moved can take twice its memory. A VMM of `kind = "process"` is the operator's own program, and runs as root.

**Second reader.** The decoy was `/ram`, so no QEMU started on a host whose `memory_dir` is at or under `/ram`. It is now `/dev/decoy`: `the_tmpfs_may_be_mounted_at_slash_ram`.
With odd sizes, QEMU 10.0 had one mapping, of the agent's file, and the guest's kernel was found in that file. From reading: once the RAM is mapped QEMU's descriptor is `/dev/null`, as before, so a discard or a remap cannot reach the decoy.
The adapted test is as strict. QEMU 11.1 was not run.
