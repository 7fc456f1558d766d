# OP6. A waiting `rollout start` gave another rollout's exit code

**Showed.** The command was suspended while its rollout was replaced, or the store was put back. It then exited with 0.

**Found by** the tester of the operator's tools.

**Cause.** It followed the latest rollout, whichever that was. `host drain` did the same with drains.

**Fix.** A rollout's ID is its `started_ms`, which a controller of f0f1ece6 keeps too. A drain has a `drain_id`. A command that finds another ID exits with 1.

**Test.** `a_waiting_command_does_not_take_anothers_end_for_its_own`.
