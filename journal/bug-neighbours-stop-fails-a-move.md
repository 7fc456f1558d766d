# XD4. A neighbour's stop failed the moves of every guest on its base

**Showed.** With libvirt's default `remember_owner = 1`, a plain drain of four guests on one base of 140 MiB failed moves in their handover. Every rig sets that option to 0, so no test saw it. No release had this.

**Found by** an outside test of the fixes of local disks.

**Cause.** The fix of SS2's rest took any open for writing for a possible write. libvirt makes one whenever a domain on that base stops.

**Fix.** An open counts only if the file's size or time has changed too.
What is left of that fix's cost: a `touch` of a base of over 128 MiB during a move fails that move, and the guest stays. Nova touches a base as it prepares another server on it. Reading the base again before the pause would end most of that, and was not tried.

**Test.** `disks/neighbours-on-one-base.sh`.

**Still open,** from a second reading, and not run. A write by a mapping or AIO whose writer puts the time back is now missed again, and `Hashed::confirm` may then remember the old hash. Any open for writing should make `confirm` read the file again, while `check` stays as it is.
