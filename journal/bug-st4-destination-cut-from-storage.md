# ST4. A destination that was cut off from storage got the guest

**Found by** the tester of storage.

**Showed.** The move completed, and the guest hung at its first request. With qcow2, Finish hung, and the guest stood still for 38 s.

**Cause.** After Prepare, the destination saw only that a socket was open. An idle connection stays open whatever becomes of its far end.

**Fix.** As it loads the state, before the commit, the destination has the kernel send a keepalive on each of QEMU's own connections, and waits for the answers. A new connection of the agent's would miss one that a firewall or a rebooted server has forgotten, and take a place on a full NBD server. The pause of a domain with network disks grows by up to a timer tick and a round trip to the server.

**Test.** `checks/findings/libvirt/network-disk-faults.sh cut`.
