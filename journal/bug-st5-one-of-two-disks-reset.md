# ST5. With two disks on one server, a dead connection passed

**Found by** the tester of storage.

**Showed.** The move completed, and the guest's first requests to one disk failed.

**Cause.** Any connection to the server's address counted for every disk there.

**Fix.** Each NBD or iSCSI disk needs a connection of its own, also on a vouched server.

**Test.** `each_disk_on_one_server_needs_a_connection_of_its_own`, and `checks/findings/libvirt/network-disk-faults.sh reset`.
