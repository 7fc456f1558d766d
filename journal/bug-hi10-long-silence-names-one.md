# HI10. `unknown` named only the source of a move that had completed

**Showed.** Both hosts fell silent in a precopy. Five minutes later only the source was named.

**Found by** the tester of the cluster's answers under faults.

**Cause.** A long silence had a message of its own, with one host in it.

**Fix.** One function names the hosts of every `unknown` VM. See [the design](what-the-store-knows.md).

**Test.** `a_silence_is_timed_across_leaders_…` in `fleet/src/state/status_tests.rs`, and `checks/findings/history/long-silence-names-one.py`.
