# M33. The report and `rebalance back` chose moves by the clock

**Showed.** With the controller's clock set back or forward, a report had none of its night's moves, or 103 of earlier nights. `rebalance back` exited with 0, with 9 VMs on other hosts than they had been on.

**Found by** the independent check.

**Cause.** A period was a pair of times, compared with the cursors of ends. Cursors follow the clock, but never go back with it.

**Fix.** A rollout's start and end, and a drain's start, store a *bookmark*: the last cursor, and the moves whose ends have yet to be stored but belong before it.

**Cost.** None. `--since` and `--ago` name a time, and still go by the clock. So does a rollout that a controller of 39a7c91 has written.

**Test.** `a_report_has_just_its_rollouts_moves_however_the_clock_is_set`, and `outsider/morning-by-the-clock.py`.
