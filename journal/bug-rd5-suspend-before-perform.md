# RD5. A suspend between a caller's Begin and its Perform was undone

**Found by** the tester who checked a record of requests against the promises.

**Showed.** In a call without `--p2p`, `virsh suspend` succeeded while the destination started its QEMU. The guest then ran there.

**Cause.** The agent first hears of such a call at Perform, and took the guest for one that had been paused all along. libvirt goes by its state at Begin.

**Fix.** A guest that libvirt has paused under that job counts as running, so [A13](bug-a13-suspend-undone.md)'s abort applies.
A caller's own `--timeout` that expires so early now fails its call too, with the guest paused.

**Test.** `proxy/suspended-in-prepare.py`.
