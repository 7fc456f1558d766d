# R7-OP4. The rollout after an abort trusted the unproven canary

**Showed.** It was skipped as patched, took a whole drain, and crashed with 8 VMs that no report named.

**Found by** an outside test of the operator's tools.

**Cause.** A trial was part of a rollout's turns, and the next rollout cleared those.

**Fix.** The host's record keeps its kernel as untried until guests have proven it. Until then the host gets no further VM, unless an operator uncordons it, and the next rollout gives it another turn.

The first fix had the next rollout take the trial over. An outside test broke that four ways in 15 minutes: guests that crashed between the rollouts were not counted, a planned reboot between them failed a healthy host, and a misspelt rollout or a silent host dropped the trial. Carrying nothing over ends the last three, and a rollout is refused while such a canary has a dead guest. It costs that canary a second reboot.
A second outside test found that a spare which had passed empty was both skipped and closed, which blocked a fleet with no other room. It now gets another turn too.

**Test.** `an_aborted_rollouts_canary_stays_one_until_it_is_proven_or_vouched_for`, `a_canary_whose_trial_was_cut_short_is_not_skipped_for_its_kernel`.
