# TC1. A destination with an old disk said that the guest never ran, and its source put stale disks back

**Showed.** The destination lost power in postcopy, and booted on a snapshot from precopy. The source could then start the guest on disks that lacked confirmed writes.

**Found by** an outside record of moves under faults.

**Cause.** The controller took the destination's word though it had itself heard of the resume.

**Fix.** That word counts only if no host has reported a run, and the move's stored outcome now keeps that fact.
A fleet with no controller still has only the destination's word.

**Test.** `a_destinations_word_that_the_guest_never_ran_does_not_count_against_its_earlier_report`.
