# FL2. A copy that is known to be stale can be resumed

**Found by** the tester of the fleet. The destination and the leader lost power in postcopy, and `vm resolve --resume` ran the source's older memory. So it did after `host remove` of the destination.

**Cause,** by reading. The milestone `resumed` is not stored while both hosts answer, and `resolve_vm` never looks at it.

**Still open.** `history/stale-copy-resumed.py` is expected to fail.
