# CN1. A base that only the definition lists showed through a whole copy

**Found by** the tester of the clients and connectors.

**Showed.** A running domain was defined from its own `virsh dumpxml`, and moved through the proxy with `--copy-storage-all`. At its next start it read the base's data where it had zeros. If the destination lacked that base, it could not start.

**Cause.** The caller's plan took the base for one of the live domain's images, and a whole copy needs none of those. The waiting QEMU's image lay on nothing, and from 10.1 on libvirt's copy leaves zeros unwritten in such an image.

**Fix.** An image of the definition is proven unless the plan has it already. The engine writes the zeros, so it still makes such a move.
libvirt's own copy is refused if the destination's definition, the caller's `persistent_xml` included, lists a backing file below it. Nor does the proxy flatten such a disk.

**Tests.** `files/copied-chains.py defined` and `missing`, which failed before, and those of `disks/flattening.rs`.
