# H5. Hung storage kept the agent from ending, and the next from starting

**Showed.** A thread of a killed agent waited for a FUSE server, with the agent's locks and ports. Another VM died in postcopy.

**Found by** the reviewer of the host's side, in the review of 1d217ea.

**Cause.** The agent looked up, opened and closed the VMs' files itself.

**Fix.** A small child, `vmm/src/storage/helper.c`, makes those calls, with a timeout of 15 s. It sends the images straight to QEMU's preloaded library, so the agent never holds one. A thread with a descriptor table of its own would have freed the ports, but systemd would never have seen the agent exit.

**Cost.** A few short processes for each boot and move. One that hangs stays until its storage returns.

**Test.** `only_a_child_process_touches_the_storage`.

**Second reader.** The tests were read and rerun under load, and pass. No new attack was run.
