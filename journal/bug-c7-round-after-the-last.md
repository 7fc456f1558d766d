# C7. A supervised move could run past its last round (W8)

**Showed.** With its precopy thread held up, a move that never met its limit aborted the agent in round 200.

**Found by** the reviewer of the state machines and the link, in the review of 1d217ea; also by the reviewer of the page path.

**Cause.** Precopy planned the next round by the round in which its peek had begun. The workers could be one ahead by then.

**Fix.** The outbox takes no plan in the last round.

**Cost.** None.

**Test.** `c7_no_round_follows_the_last` in `engine/src/source/tests.rs`.

**Second reader.** Without the fix its test meets the assertion. The one place that begins a round needs a plan, so there is no other way there.
