# ST12. After a destination's power cut, a stale copy stayed held

**Found by** the tester of the storage connectors.

**Showed.** The destination lost power in postcopy, and came back. The advice was still to bring it back, and `vm resolve --resume` ran the old copy.

**Cause.** The controller waited for an outcome that the destination had forgotten, though it had heard that the guest ran there.

**Fix.** It discards the copy once that host is back with none. While the host is away, the advice says never to resume it.

**Test.** `a_held_copy_is_discarded_once_a_destination_that_ran_the_guest_is_back_without_it`.
