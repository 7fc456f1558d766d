# FL2. A copy that is known to be stale can be resumed

**Found by** the tester of the fleet. The destination and the leader lost power in postcopy, and `vm resolve --resume` ran the source's older memory. So it did after `host remove` of the destination.

**Cause.** The milestone `resumed` is not stored while both hosts answer, and `resolve_vm` never looks at it.

**Fix.** The move's order stores when the destination resumed the guest. The source's own downtime counts too, since that ends as it hears of the resume, and so does a final outcome. `--resume` is then refused, and so is `--resume --local` if the source has heard.
The copy is discarded once the destination is back without the guest. After `host remove` it waits for `--discard`. The move stays `in-doubt`: it may have completed just before the power went.

**Cost.** One more write for each move that is seen in postcopy.

**Test.** `a_held_copy_is_never_resumed_once_either_host_has_told_any_leader_that_the_guest_ran`, and `history/stale-copy-resumed.py`.
`host/resume-not-taken-back.sh` resumed such a copy on purpose, and now gives that command to the agent itself.
