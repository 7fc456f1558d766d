# ST14. A disk that its own host serves could not be copied

**Found by** the tester of storage.

**Showed.** The proxy refused the copy, because the two hosts' disks differed.

**Cause.** That of [ST1](bug-st1-copy-to-network-skipped.md).

**Fix.** A socket or a loopback address that nobody vouches for is [a place to copy to](network-copies.md).

**Test.** `checks/findings/libvirt/network-copies.sh`.
