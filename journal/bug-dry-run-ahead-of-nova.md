# A rebalance's dry run did not wait for Nova

**Found by** a fixer, by reading.

**Showed.** In a unit test, a new leader gave a plan while Nova could still be at its predecessor's moves. The rebalance itself waits for those, and so plans from other places.

**Cause.** Only the rebalance's own step asked whether Nova had been heard.

**Fix.** The dry run waits up to 20 s for the same, and otherwise exits with 4.

**Test.** `a_rebalance_is_not_foretold_while_nova_may_be_at_an_earlier_leaders_move`.
