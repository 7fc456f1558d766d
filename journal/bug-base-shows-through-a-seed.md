# After a copy ahead, a guest read its base where it had written zeros

**SD2.** Found by an outside test of seeds.

**How it showed.** An overlay on a device or a pool's volume was copied ahead, and moved. The guest read the base's bytes in 4 MiB that it had zeroed, in 9 of 9 runs.

**Cause.** Such a base is not offered, so the seed was flat, and lacked the zeros. The move opened it over the base in the XML.

**Fix.** Such an overlay is not copied ahead, and a flat seed is overwritten whole if any XML lists a base. So the move copies all of that disk. See [Trusting contents](trusting-contents.md).

**Test.** `disks/base-shows-through.sh ahead device`, and `volume`.
