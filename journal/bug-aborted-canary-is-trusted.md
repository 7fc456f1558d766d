# R7-OP4. The rollout after an abort trusted the unproven canary

**Showed.** It was skipped as patched, took a whole drain, and crashed with 8 VMs that no report named.

**Found by** an outside test of the operator's tools.

**Cause.** A trial was part of a rollout's turns, and the next rollout cleared those.

**Fix.** A canary stays *untried* in its host's record until the kernel has carried guests. The next rollout of that kernel takes its trial over, with those of any other hosts that an abort left on trial. Between the two it gets no further VM, unless an operator uncordons it.

**Test.** `an_aborted_rollouts_canary_stays_one_until_it_is_proven_or_vouched_for`, `a_canary_that_has_passed_empty_is_judged_again_by_the_next_rollout`.
