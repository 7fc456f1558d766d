# AR5. libvirt showed a managed save image that was none

**Found by** the tester of [the start blocker](bug-f5-start-on-a-stale-disk.md). `virsh undefine` failed until libvirtd restarted.

**Cause.** libvirtd looks for an image only as it starts, and took the blocker for one.

**Fix.** Once the blocker is down, the agent has libvirtd remove an empty file in its place.

**Test.** `libvirt/phantom-managed-save.sh`.

**A guest that stays** had it too, if its libvirtd was back before the blocker was lowered. Its resume now clears the flag, and so does the end of an arrival, which raises a blocker for UEFI variables.
`libvirt/paused-without-libvirtd.sh brief` failed in 5 of 6 runs before. The arrival's case has no test.
