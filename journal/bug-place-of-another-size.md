# R7-FD9, R7-TC7. A blank volume of another size was found only once it had been filled

**Found by** outside tests of real users' storage, and of LUKS. The dry run passed, and the move failed after its seeding, or when the volume was full.

**Cause.** Any larger raw place was admitted, since the disk might be a slice. A qcow2 image's volume was not compared with its data.

**Fix.** The source says whether the disk is a slice. Otherwise a larger place fits only if it is not encrypted, and libvirt is 10.0 or later, which makes a slice of it. A qcow2 image's device must hold the measured data, and the image must be encrypted just if the disk is.
The proxy's caller may still choose a larger raw place, since its XML can add a slice.

**Test.** `disks/volume-of-another-size.sh`, and `disks/copy-space.sh luks-larger`.
