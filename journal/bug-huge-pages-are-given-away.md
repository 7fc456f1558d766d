# R7-FD3. An arriving guest's huge pages are given away

**Showed.** A guest was bound to a NUMA node that had just room for it. In its precopy another program took huge pages of that node. The guest then stood in postcopy until that program ended, and the status blamed the link.

**Found by** an outside test of users' set-ups.

**Cause,** as read. `discard` in `memory/src/shared.rs` gives back what QEMU had preallocated, and then only reserves pages. The kernel's reservation is for the whole host, and not for a node.

**Open.** No fix has been tried yet.

**Test.** `libvirt/huge-pages-are-taken.sh`, in an emulated machine, is expected to fail.
