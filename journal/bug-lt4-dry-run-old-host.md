# LT4. A dry run promised to move shared bitmaps to a host of 0.2.0

**Found by** the tester of the fixes of a domain's files. The move was refused, and the guest stayed.

**Cause.** The refusal of [F17](bug-f17-old-copy-stores-bitmaps.md) comes only after Prepare, which no dry run makes. So do those of a paused guest's UEFI variables, and of a network disk.

**Fix.** The source names what a destination would have to check, a current destination says that it is one, and the controller puts the two together (`controller/rehearsal.rs`).

**Test.** `libvirt/dry-run-old-host.sh`.
