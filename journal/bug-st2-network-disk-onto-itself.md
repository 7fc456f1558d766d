# ST2. A shared network disk was copied onto itself

**Found by** the tester of storage.

**Showed.** After `--copy-storage-all` by QEMU's stream, the guest read stale sectors, or zeros.

**Cause.** decant proved that both hosts had the disk, and still gave libvirt the order to copy it. The copy's late writes landed on the guest's newer ones.

**Fix.** The stream is told to copy only the other disks. A call that is passed on is refused. Under another name the disk is [no blank place](network-copies.md).

**Test.** `checks/findings/libvirt/network-copies.sh`, with `by-stream` and `passed-on`.
