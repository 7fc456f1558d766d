# LT8. A held copy cannot resume, since root owns its disk

**Showed.** A passed-on guest was destroyed on a destination whose agent was dead, which then rebooted. `vm resolve --resume` said "not held". `chown` mends it.

**Found by** the tester of the latest fixes.

**Cause.** The destination's libvirt gives the shared disk to root when the guest is destroyed there. Since [RQ4](bug-rq4-root-keeps-a-passed-on-disk.md) a passage has the disks' owners, but it restored them only for a guest that had left.

**Fix.** It restores them before it resumes a copy too. And the source's QEMU now has them checked for as long as it lives, as after decant's own moves.

**Test.** `proxy/lost-finish.py resolved`, and `libvirt/held-copy-root-owns-disk.sh passed-on`.
