# L45: a shared device with no name is erased if it is listed as local

**Found by** reading what [the fix for named devices](mirror.md#what-a-fresh-tester-found) leaves. A named one was all zeros after a move that said `completed`. No test has an unnamed one.

It takes a block device that both hosts share and that has no world-wide name, as DRBD's; its path in `local_directories`; and a definition of the domain on the destination, which vouches for that place.
Nothing then tells the copy's target from its source, and a mirror first zeroes its target.

**Why it is a known issue.** The setting is wrong, but the fault model excuses no mistake as such: it excuses only a harm that stock libvirt does on the same steps. `virsh migrate --copy-storage-all` may well do this one, but no control has shown it. Its steps also differ: that flag asks for one copy, while a drain makes this one by itself.

**Open.** A fix would overwrite no device that holds data unless both have names, and those differ. A probe that writes would itself harm a shared device.
