# LT4. A dry run promises to move shared bitmaps to a host of 0.2.0

**Found by** the tester of the fixes of a domain's files. The move is refused, and the guest stays.

**Cause.** The refusal of [F17](bug-f17-old-copy-stores-bitmaps.md) comes only after Prepare, which no dry run makes.

**Still open.** No fix was tried. `libvirt/dry-run-old-host.sh` is expected to fail.
