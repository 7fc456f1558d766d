# R7-FD11. The deleted image of an optional CD blocks the drain

**Showed.** A CD had `startupPolicy='optional'`, and its image was deleted from the shared storage. The move was refused with "does not exist". `virsh migrate` moves it, and so does decant once the CD is ejected.

**Found by** an outside test of users' set-ups.

**Cause,** as read. The refusal is the source's: only an image that the destination lacks counts as optional. The code has not been traced further.

**Open.** No fix has been tried yet.

**Test.** `disks/optional-iso-is-gone.sh` is expected to fail.
