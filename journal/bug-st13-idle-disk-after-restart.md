# ST13. A restart of an idle disk's NBD server blocked a drain

**Found by** the tester of storage.

**Showed.** Each try said that QEMU was connected to no server, though the server was healthy.

**Cause.** QEMU connects again only at the guest's next request, and the proof needed its connection.

**Fix.** If QEMU's connection has lapsed, the source connects as QEMU would, and the destination must reach that machine.

**Test.** `checks/findings/libvirt/network-disk-drain.sh`.
