# LT3. An old definition can start a guest without its UEFI variables

**Found by** the tester of the fixes of a domain's files.

**Showed.** As [DK3](bug-dk3-starts-on-the-templates-variables.md), on a destination that had a definition of the domain before the move.

**Cause.** Withdrawing the definition of a move puts that earlier one back, and the start blocker is then lowered.

**Still open.** No fix was tried. `libvirt/old-definition-stale-variables.sh` is expected to fail.
