# CA5. A guest that ran on its destination is reported as `stayed` or `lost`

**Found by** the tester of [TO5's fix](bug-to5-passed-on-move-unreported.md), which caused it. No release has it.

**Showed.** The held copy of a passed-on call was destroyed, and the domain booted on its source. The report then gave a final outcome that was false.

**Cause.** A domain that is booted on its source is kept there, with its autostart. That decision was taken for proof that the guest had never left.

**Fix.** Once the source's copy is gone, those two outcomes need evidence that the guest never ran on the destination. Otherwise the move stays in doubt.

**Test.** `a_held_copy_that_is_destroyed_stays_in_doubt_though_the_domain_is_booted_here`.
