# AR5. libvirt showed a managed save image that was none

**Found by** the tester of [the start blocker](bug-f5-start-on-a-stale-disk.md). `virsh undefine` failed until libvirtd restarted.

**Cause.** libvirtd looks for an image only as it starts, and took the blocker for one.

**Fix.** Once the blocker is down, the agent has libvirtd remove an empty file in its place.

**Test.** `libvirt/phantom-managed-save.sh`.
