# K44. Two agents of nine stalled for five minutes on separate machines

**Showed.** In [run 5](separate-machines.md) they stopped sending bulk frames, and their moves stayed in precopy.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** Inferred from the logs and the code, and never seen: answers to page faults ran up a debt in the pacer, which outlived their move. The link's code has since been replaced, so that run cannot be traced any further.

**Fix.** The debt is at most 20 ms, in the present pacer too. One later run was clean.

**Test.** `answers_to_faults_that_outrun_a_cap_leave_no_lasting_debt` holds that bound. None shows the stall itself.

**Not seen again, and not traced.** The inference may be wrong, though [one such run since the rewrite](four-thousand-agents.md) had no such stall. On one machine the lab's checker and the outsider's [would report such a stall](judging-progress.md); the soak's would not.
