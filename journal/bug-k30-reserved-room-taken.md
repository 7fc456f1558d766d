# K30. An operator's move took room that a rollout had reserved

**Showed.** A draining host waited 160 s for room that it had been given.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** An operator's boot or move was placed without the plan's reservations.

**Fix.** It now counts those of a rollout's hosts.

**Cost.** Such a request may be refused for lack of room while a rollout runs.

**Test.** `fleet/src/state/rollout_tests.rs`: `an_operator_cannot_take_the_room_that_a_rollout_has_reserved`.

**Second reader.** Read the fix, and found nothing.
With the fix taken out, its test fails.
