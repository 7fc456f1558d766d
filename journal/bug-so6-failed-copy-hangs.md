# SO6. A passed-on copy can hang in the pause when the destination's QEMU dies

**Found by** [the soak of a domain's files](files-soak.md), once: seed 585327, move 62.

**Showed.** The destination's QEMU was killed in the pause of a call that was passed on, and copied two disks. The source's libvirtd logged that one copy had failed, and no more. 150 s later its job was still open, and the guest paused.

**Cause.** [SO4](bug-so4-aborted-copy-hangs.md)'s lost wake-up. libvirt drops the domain's lock while it dismisses one disk's copy, and looks at the earlier disks again only if that copy had succeeded.
So it misses a first copy that ends while it sees to the failure of the second. The agent woke libvirt only after an abort, and here there was none.

**Fix.** Every 2 s the source's agent asks QEMU for its jobs. If the same copy has ended and is not dismissed at two looks in a row, it aborts the migration. libvirt has not let QEMU finish by then, so the guest resumes.

**Test.** `proxy/failed-copy.py`. A relay before QEMU's monitor puts the two events in that order, which gives the soak's very state in each run.
