# R7-OP5. Four seconds of silence failed a healthy canary

**Showed.** The controller's own link was down for 4 s, and the night stopped.

**Found by** an outside test of the operator's tools.

**Cause.** The canary's trial had a rule of its own for silence, with no grace and no look at whether the leader heard anyone.

**Fix.** That rule is gone, so a canary has the 90 s of any patched host. A check that gets no answer is repeated until `--check-timeout`.
An outside test then showed that nothing timed a canary which was drained and switched off, so those 90 s apply to it too.
The cost: a canary that has really died fails 90 s later. No host is taken out meanwhile.

**Test.** `a_silent_canary_fails_only_after_any_patched_hosts_time`, which replaces the case that demanded a failure at once, and `a_canarys_check_that_gets_no_answer_is_repeated_until_the_timeout`.
