# DI1. A shared data file was copied onto itself

**Found by** the tester of the disks.

**Showed.** A disk had its qcow2 metadata on the host, and its data on shared storage without locks. After a move that said `completed`, it was all zeros.

**Cause.** Only the top image was compared with the source's, but a copy lands wherever that image keeps its data. A mirror first zeroes its target.

**Fix.** A copy goes into one file. The source refuses a copied disk whose XML has a `<dataStore>`. The destination never copies into an image whose header names a data file, or into a VMDK descriptor: it [sets that aside, or refuses](bug-gu13-copy-over-data.md).

**Test.** `a_disk_is_not_copied_if_the_copy_would_land_outside_its_image`, and `a_place_that_holds_anything_…` in `lab/tests/lab/disks/kept.rs`.
