# F17. A copy that had left could write to the guest's image

**Found by** the audit of what the documents admitted.

**Showed.** On storage without locks, the source's daemons died after the commit, and root tried `virsh resume` there. The blocker refused, but QEMU had loaded the image's bitmaps. `virsh destroy` then stored them, under the guest on the destination.

**Cause.** QEMU activates the guest's disks before the blocker.

**Fix.** Loading a bitmap marks it as in use in the image, and only the first QEMU to do so will store it. So the source names its bitmaps in the proof, and the destination runs the guest only if it finds them all sound. Otherwise it gives the guest back, as it does for a lock.

A bitmap of the same name in the old copy's memory would make the load fail, but by QEMU's source that closes the image for good, and a guest that stays would lose its disk.

**Cost.** Three monitor commands in the pause, for a domain with bitmaps on a shared disk.

**Still open** in a call that the proxy passes on, where libvirt resumes the guest by itself; for a bitmap that is made between the proof and Begin; and under a controller or a destination of the last release.
There the agent still kills such a copy as soon as it is back (`libvirt/shared-tpm.sh source killed`).

**Test.** `libvirt/barred-copy-stores-bitmaps.sh`.
