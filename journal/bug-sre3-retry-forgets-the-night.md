# SRE3. A retry made `rebalance back` forget the night

**Showed.** One host failed, and was patched again. `rebalance back` then exited with 0, and left six of eight VMs away.

**Cause.** It went back to the start of the latest rollout, which was the retry.

**Fix.** A rollout inherits the last one's start if it follows within 12 hours, or names only hosts that were left unpatched (`state/nights.rs`).

**Weighed.** Always going back to the last rebalance would undo months of moves by hand. Time alone misses a host that takes days to mend, and the hosts alone miss a night that goes pool by pool.

**Test.** `back_undoes_a_night_and_its_retries`. The report still covers only the latest rollout, unless it is given `--since`.
