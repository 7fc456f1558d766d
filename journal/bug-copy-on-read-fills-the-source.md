# R7-FD4. Copying a `copy_on_read` overlay filled its source

**Found by** an outside test of real users' storage. A copy ahead or a move wrote all of the base into the overlay, until another guest on that host stopped for lack of space.

**Cause.** The seeding exported the node that the guest uses, which was libvirt's copy-on-read filter. So each read was a write.

**Fix.** It exports the image's own node, below any filter.

A mirror can start only on the top node. After a seeding it reads only what the guest has written. One that copies everything, as under QEMU's stream, is refused unless the source has room for the whole chain and its margin.

**Test.** `disks/copy-on-read.sh`, by both carriers.
