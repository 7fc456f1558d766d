# ST8. A network disk that only the definition named was not proven

**Found by** the tester of storage.

**Showed.** After a move and a restart, the guest wrote to another server's disk.

**Cause.** The proof of network disks read only the running domain's XML.

**Fix.** The source connects to the server of each such image itself, and the destination must reach the same machine. One that has no proof needs `vouched_servers`.

**Test.** `checks/findings/libvirt/defined-network-disk.sh`.
