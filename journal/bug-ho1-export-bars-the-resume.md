# HO1. A kill in the pause left a guest with a network disk paused for good

**Found by** the tester of the hosts.

**Showed.** The source's agent or libvirtd died, or the agent froze, while a qcow2 image on NBD was sampled. The move said `stayed`, and every `cont` failed with a permission conflict.

**Cause.** [F14](bug-f14-network-disk-of-the-same-name.md)'s export forbids resizing, which an active qcow2 node needs. An export that was left over was removed only after the resume.

**Fix.** Whoever lowers the resume blocker stops that NBD server first: the agent, its guard, and either of them at QEMU's own monitor.
The same kills on the destination were run by hand, the agent's under QEMU 7.2 and 10.0. That copy is ended, and the guest goes back.

**Test.** `libvirt/struck-while-sampling.sh agent`, `frozen` and `libvirtd`.
