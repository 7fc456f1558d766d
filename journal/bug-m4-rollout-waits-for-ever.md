# M4. A rollout waited for ever for a host that could not be emptied

**Showed.** A host stayed `draining`, and kept its place under `--max-unavailable`: when one VM's moves all failed, when its libvirtd was down, or when the moves that made room for it could not start.

**Found by** the reviewer of the controller, in the review of 1d217ea.

**Cause.** Only a host that the planner called blocked for 30 s went back to waiting. A retry, an empty host, and a reservation that waited for room all counted as progress.

**Fix.** A host also goes back when its moves have only failed for 30 s, or a VM has been on its way for ten minutes with nothing sent. It then waits a minute, doubled each time, so that any number of them leave time for the rest. An agent that is busy for 10 s blocks an empty host's drain, and keeps a host from being taken out. A reservation is progress only if its room is there, or on its way.

**Cost.** A plain drain of an empty host whose agent is busy for 10 s now exits with 3, where it waited.

**Test.** `fleet/src/state/rollout_tests.rs`: `a_host_whose_moves_keep_failing_…`, `a_host_whose_move_stands_still_…` and `an_empty_host_whose_agent_stays_busy_…`. `fleet/src/simulator/tests.rs`: `a_host_goes_back_to_waiting_when_the_moves_that_make_room_for_it_cannot_start`.

**Second reader.** Read the fix and ran its reproduction again, and found nothing.
