# K55. A VM was lost if its new QEMU died while autostart was lent

**Showed.** The destination's QEMU was killed just before the resume. The move ended as `lost`, and the source gave up a whole copy of a guest that had never run elsewhere.

**Found by** the table of kills, at its new step after `SET_AUTOSTART`, by each carrier.

**Cause.** The last calls of the destination's check lend autostart, and succeed without QEMU. The agent then asks only whether the process has exited, and a killed QEMU first frees its memory.
So it synced "it may have run", and the Resume failed. With that call held for a second after the kill, the guest stayed on its source.

**Fix.** After those calls QEMU must answer on its monitor. A death after that answer can still lose the VM, as one during the Resume does.

**Cost.** One call in the pause of a domain that has autostart. It was not timed.

**Test.** `kills::…::a_domain_outlives_its_destinations_qemu_until_the_resume` failed by all three ways before.
