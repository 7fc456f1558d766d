# L35. An overlay on the destination passed for the shared storage beneath it

**Showed.** The destination had the shared storage as the lower layer of an overlayfs. The move completed, and opening the disk copied it up, so the guest's writes went to a file that no other host saw.

**Found by** a tester of the state machines, who read the proof; a developer reproduced it.

**Cause.** The source's marker shows through from a lower layer.

**Fix.** On an overlay, the destination must also see the source's lock, which shows only within one overlay. The source takes that lock if its own image is on one.
The proof is the same for domains, but only decant's own QEMU was tried. `fuse-overlayfs` is known by its name, and was not tried. Other union file systems are not known.

`vouched_directories` waives that, for overlays that share their upper layer. Four scripts of L1 and L20 hide locks in that way, so they now vouch; their assertions are unchanged.

**Cost.** One more look at the mount table for each image. An image that is only read is refused on such an overlay too.

**Test.** `host/overlay-on-destination.sh`; with `both`, two agents share one overlay, and the guest must move.

**A tester** of the fix had both hosts on one overlay, as in a container, and moved raw and qcow2 disks of either layer back and forth, also with `metacopy`, with an agent of 1d217ea, and as domains through the proxy. None was refused.

**Left open then, and since fixed: `overlay-on-destination.sh vouched` must now pass.** A tester of the waiver found that it also passes a lower layer, so the guest's writes are lost to other hosts as before (`host/overlay-on-destination.sh vouched`, which is expected to fail).
The waiver should hold only for a file in the upper layer; that was not tried. The same tester found the four scripts' assertions unchanged.
