# OP2. After a restore, a domain was shut down and never started

**Showed.** Its start waited for `host confirm`, which no status named. A copy that was made in an old drain had the domain shut down unasked.

**Found by** the tester of the operator's tools.

**Cause.** Only the start asked whether the hosts were confirmed.

**Fix.** So does the shutdown. The blockers, `host list` and the doctor name `host confirm`. A drain that an old store brings back has no leave to shut down.

**Test.** `after_an_old_store_nothing_is_shut_down_until_the_hosts_are_confirmed`, `a_drain_that_an_old_store_brings_back_shuts_nothing_down`.
