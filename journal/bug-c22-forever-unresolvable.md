# C22. With no postcopy timeout, a source whose destination was removed could never be resolved

**Showed.** With `--postcopy-timeout forever`, the destination was lost after the commit, and removed. The source's paused copy stayed `leaving`: `vm resolve` found no held copy, and the drain never ended.

**Found by** a tester of the state machines.

**Cause.** Only the timeout took a committed source to being in doubt, and `host remove` told the source nothing.

**Fix.** The controller tells such a source to stop waiting, once its destination is not in the fleet. The source then holds its copy, as at a timeout, and goes on serving its pages.
A finite wait at the source was the other choice. A held copy does not repeat its commit, so that would have failed moves that `forever` is meant to save.

**Cost.** A new route of the agent, `stop-waiting`. An earlier agent or controller waits as before.

**Test.** `c22_…` in `core/src/source/machine/tests.rs`, `fleet/src/state/status_tests.rs` and `agent/tests/committed`; `host/forever-unresolvable.sh`.

**A tester** of the fix had a live destination removed and added again, or missing from a restored store, with its agent frozen or killed for 25 to 50 s, and with the source's agent restarted. Each time the source held its copy, and the move then completed with the same memory. The agent's `c22_…` failed 4 of 157 runs under load, and none of 707 once it killed the destination's agent before its VMM.

That test now kills the destination's agent before its VMM, as the tester did in 707 runs that all passed.
