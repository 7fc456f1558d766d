# LT8. A held copy cannot resume, since root owns its disk

**Showed.** A passed-on guest was destroyed on a destination whose agent was dead, which then rebooted. `vm resolve --resume` said "not held". `chown` mends it.

**Found by** the tester of the latest fixes.

**Cause,** by reading. Probably [RQ4](README.md#bugs)'s: the destination's libvirt gives the shared disk back to root.

**Open, with no attempt yet.**

**Test.** `libvirt/held-copy-root-owns-disk.sh` is expected to fail.
