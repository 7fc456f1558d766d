# L25. A guest moved onto what another host served at its disk's socket

**Showed.** Each host had an NBD server at one socket's path, or at 127.0.0.1, with an image of its own. A drain moved the guest, which then read and wrote the wrong one.

**Found by** a tester of domains as operators use them.

**Cause.** A disk that is no file or device was taken to be on the network, where its address names it. A socket's path or a loopback address names something else on each host.

**Fix.** decant cannot see what is behind another program's socket. So such a disk or backing image bars the move, under the proxy too, unless it is copied or the source's `vouched_servers` lists its address.
That holds for vhost-user, `type='dir'` and `type='nvme'`, and for a `<filesystem>` outside `directories`. Gluster and Sheepdog are exempt, since `localhost` is the usual way into their clusters, and so is a list of servers with one that is remote.

**Cost.** A new setting, without which domains with vhost-user disks no longer move. The lab sets it.

**Test.** `l25_…` in `crates/vmm/src/libvirt`, and `checks/findings/libvirt/socket-disk.sh`.

**A tester** of the fix found that the script asserts all that its finder's did; its control now vouches for the server, and must move. The rest was only read: a name that each host resolves to itself, and a pool's `mode='direct'` volume on a loopback portal, still pass for remote.
