# ST9. A drained host still served a guest's disk

**Found by** the tester of storage.

**Showed.** The host was switched off, and the guest that had left it lost its disk.

**Cause.** An address was refused only if it was each host's own.

**Fix.** A guest does not leave the host whose address serves its NBD export or iSCSI LUN, or that has all its Ceph monitors. `vouched_servers` is for an address that fails over.

That left a host whose clients ran elsewhere already, or that exported `directories` by NFS. No report says where a guest's disks are, and a path on NFS says nothing. So the serving host looks itself, every 5 s:
while another host is connected to its port for NFS, iSCSI, NVMe or NBD, it is not `drained` (`strangers/served_storage.rs`). Ceph is left out, since a cluster outlives one host.

At first the agent reported that as an unlisted guest. The tester of the fix found that no VM of the fleet was then started again, since it might have been that guest. It now only blocks the drain, which a leader of 0.2.0 ignores.

A server at another port was still not seen. Now each port counts on which qemu-nbd, qemu-storage-daemon, nbdkit, nbd-server, tgtd or Ganesha listens. Only the first was run.

**Test.** `checks/findings/libvirt/network-disk-drain.sh`, `network-disk-gaps.sh serves` and `served-at-any-port.sh known`.

**A limit** for any other server at an unusual port, the kernel's own included: `served-at-any-port.sh unknown`. Its connection looks like that of ssh or of a monitor, and to count those would block every drain.
Under TLS not even its bytes would tell, so no design can. A drain says what it cannot see, and that script demands it.
