# DI3. A pool's volume was left to root

**Found by** the tester of the disks.

**Showed.** The destination's QEMU died in the pause, its libvirt gave the shared volume to root, and the source could not resume.

**Cause.** The owners were recorded only for `<source file=…>`.

**Fix.** They are recorded for every file that a disk writes to, as the proof finds them: volumes and data files too.

**Test.** `libvirt/volume-given-to-root.sh`.
