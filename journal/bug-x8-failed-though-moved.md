# X8. The call failed though the guest ran whole on the destination

**Showed.** The source's agent died after the commit, and its paused QEMU ended before the agent was back. The call said that the guest was "kept paused here", Nova recorded the source, and the source kept its definition.

**Found by** the reviewer of the proxy, in the review of 1d217ea.

**Cause.** A committed source that restarted with no guest went straight to "in doubt". It told the destination so, and ignored the answer.

**Fix.** It first asks (`engine/src/source/orphan.rs`). It says that no more pages will come, until the destination has ended or the postcopy timeout is over. "Completed" and "lost" are then its own outcome, and anything else leaves it in doubt, as before.
A completed move removes the source's definition as usual, also under a controller. A call in doubt no longer speaks of a copy that is not there.

**Cost.** If the destination is silent too, such a source reports its failure after the postcopy timeout, and not at once.

**Test.** `held::a_committed_source_that_restarts_without_its_guest_asks_the_destination` in the engine. `checks/findings/proxy/failed-though-moved.py` first showed it.

**Second reader.** Read `orphan.rs`, which has no guest to resume and believes only two words, and reran the reproduction. Nothing found.
With the fix taken out, its test fails.
