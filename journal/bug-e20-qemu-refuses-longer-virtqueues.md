# E20. A virtio guest cannot move from Debian's QEMU 10.0.13 to 11.1

**Showed.** The move fails as the device state loads, with `VQ 0 vring.num 1024 exceeds allocated max 256`. So does `virsh migrate`. The guest runs on.

**Found by** the list of promises at 1d217ea, as an exception that the documents admitted. Who first saw it is not recorded.

**Cause.** The two branches of QEMU [fixed one CVE in different ways](newer-qemu.md): 10.0.13 makes every virtqueue 1,024 long, and 11.1 refuses one that is longer than its device asked for.

**Fix.** None.

**Test.** `lab/tests/lab/libvirt.rs`: `known_issue_e20_…`, which expects that failure while Debian has those versions, and an unharmed guest whatever it has.

**A limit of QEMU, which [the platforms](../docs/platforms.md) state; the guest stays.** Only QEMU can fix it. The rings in the guest's memory really are that long. Telling the destination so works for a disk, but a balloon and a tap's transmit queue have no such setting. Boot the guest afresh under the newer QEMU.

**Second reader.** The test's assertion that this pair does not move only makes it stricter. The versions that it looks for are in both programs, and the move was refused in three runs of three. So the assertion itself has never been reached.
