# XD4. A neighbour's stop failed the moves of every guest on its base

**Showed.** With libvirt's default `remember_owner = 1`, a plain drain of four guests on one base of 140 MiB failed moves in their handover. Every rig sets that option to 0, so no test saw it. No release had this.

**Found by** an outside test of the fixes of local disks.

**Cause.** The fix of SS2's rest took any open for writing for a possible write. libvirt makes one whenever a domain on that base stops.

**Fix.** An open counts only if the file's size or time has changed too.
That still let a `touch` of a large base fail a move, and missed a writer that puts the time back. [The change time](bug-mapped-write-behind-a-touch.md) has since taken its place.

**Test.** `disks/neighbours-on-one-base.sh`.
