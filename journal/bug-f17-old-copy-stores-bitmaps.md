# F17. A copy that had left could write to the guest's image

**Found by** the audit of what the documents admitted.

**Showed.** On storage without locks, the source's daemons died after the commit, and root tried `virsh resume` there. The blocker refused, but QEMU had loaded the image's bitmaps. `virsh destroy` then stored them, under the guest on the destination.

**Cause.** QEMU activates the guest's disks before the blocker.

**Fix.** Loading a bitmap marks it as in use in the image, and only the first QEMU to do so will store it. So the source names its bitmaps in the proof, and the destination runs the guest only if it finds them all sound. Otherwise it gives the guest back, as it does for a lock.

A bitmap of the same name in the old copy's memory would make the load fail, but that closes the image for good: QEMU 7.2 and 10.0 then called the node ejected.

**Cost.** Three monitor commands in the pause, for a domain with bitmaps on a shared disk.

**The other ways.** In a call that the proxy passes on, libvirt resumes the guest by itself. Such a call is now refused if an image with bitmaps has no lock that both hosts see; decant's own move takes that domain.
A bitmap that was made after the proof was not on the source's list, and a source or controller of 0.2.0 sends none. So on such storage the destination now gives the guest back for *any* bitmap that is marked as in use, unless the source has said that it was so already.
That costs the same three commands for every domain with a writable qcow2 image there.

Keeping the refused resume from the disks would end it all. But QEMU activates the devices' nodes before any that the monitor owns, so the blocker would have to be a child of the guest's own node, under libvirt's feet.

**A destination of 0.2.0** checks nothing, and the source does not learn whether a file's locks reach it. So no domain with a bitmap on a shared disk moves there: upgrade that host first, in place.
Reopening the sent image read-only also kept a refused resume from it, in a trial on a bare QEMU. But every way of resuming would have to undo that, 0.2.0's too.

**Test.** `libvirt/barred-copy-stores-bitmaps.sh`, alone and with `late`, `passed-on` and `released`.
