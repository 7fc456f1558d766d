# ST9. A drained host still served a guest's disk

**Found by** the tester of storage.

**Showed.** The host was switched off, and the guest that had left it lost its disk.

**Cause.** An address was refused only if it was each host's own.

**Fix.** A guest does not leave the host whose address serves its NBD export or iSCSI LUN, or that has all its Ceph monitors. `vouched_servers` is for an address that fails over.

**Test.** `checks/findings/libvirt/network-disk-drain.sh`.
