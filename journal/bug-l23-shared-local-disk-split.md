# L23. A move split a local disk that two domains shared

**Showed.** Two domains had one `<shareable/>` disk in `local_directories`. One was moved, and from then on neither saw the other's writes. No fault was needed.

**Found by** a tester of domains as operators use them.

**Cause.** The fallback named every writable local disk for libvirt to copy. Left to itself, libvirt copies no shareable one.

**Fix.** Such a disk bars the move. So does a local image that another running domain names by the same path, if one of the two writes to it. That is looked for as the disks are marked, since it needs every domain's XML.
Under the proxy, libvirt copies a shareable disk only if the caller names it, and otherwise it is proven.

**Cost.** Those domains block a drain, even if no second domain has the shareable disk just then.

**Test.** `l23_…` in `crates/vmm/src/libvirt/disks.rs`, and `checks/findings/libvirt/shared-local-disk.sh`.

**A tester** of the fix found that the script asserts all that its finder's did, and that a domain with a local disk of its own still moves there and back. The rest was only read: a sharer is known by its path, so not if it names the file by a link.
