# LT7. Under libvirt 12, a backup after `resolve --resume` was short

**Found by** the tester of the fix of [DK2](bug-dk2-spare-lacks-writes.md).

**Cause.** The stream there carries a bitmap that the image does not list yet. The source keeps that one, sound, so its spare never replaced it.

**Fix.** Every bit of such a bitmap is set too.

**Test.** `libvirt/unseen-writes.sh carried by-stream`.
