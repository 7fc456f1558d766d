# L33. A copied disk got another domain's disk for its backing file

**Showed.** A backup had put an overlay on a local disk. After the fallback, the destination's QEMU had that host's file at the base's path open: the disk of a domain that was shut off. The backup's `virsh blockcommit` overwrote it.

**Found by** a tester of domains as operators use them.

**Cause.** A copy is of all that the guest sees, so nothing below a copied disk was looked at. But libvirt opens whatever chain the XML lists. It leaves out only what it has found in headers.

**Fix.** A chain that the migration's XML or the definition lists below a copied disk is proven or compared like any other. So is one below a whole copy that the proxy leaves to libvirt.
And a file that only has the same contents is refused if it is a writable disk of another domain there, as two clones of one template can be.

**Cost.** Such a domain moves only to a host that has its base. Each compared image makes the destination read every domain's XML.

**Left open then, and since fixed: `base-of-whole-copy.sh` must now pass.** A file that is already at the copy's place keeps the backing file in its own header, which libvirt then opens. Under the proxy, a chain below a whole copy may still lead to a server of the destination's own.
`libvirt/base-of-whole-copy.sh header` and `server` show both through the proxy, and are expected to fail: a commit overwrites the other domain's disk.

**Test.** `l33_…` in `crates/vmm/src/libvirt`, and `checks/findings/libvirt/backing-of-copied-disk.sh`.

**A tester** of the fix moved overlays on a base that other domains use too, there and back and through the proxy, and none was refused. Once libvirtd has restarted, the XML lists the base, so one in neither list of directories is now refused until it is listed.
The script asserts what the finder's did. The `l24_` case that was changed had expected this very bug.

**A call that is passed on** is refused before Prepare for a header's other backing file, and has its waiting QEMU's open files checked too (`proxy/admission.py header`).
