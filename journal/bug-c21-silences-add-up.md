# C21. Two short silences added up across an absence of the destination's agent

**Showed.** With a postcopy timeout of 10 s, the destination's agent restarted in a silence of 8 s. It was then down for 12 s, with the path whole, and came back in another silence of 8 s.
It killed the guest 4 s later (`outsider/two-cuts-add-up.py`).

**Found by** the independent checker, as `VM LOST` in the outsider's `flows`, seed 6111695.

**Cause.** [K25's fix](bug-k25-restarts-renew-the-timeout.md) added up the lives of restarted agents that never heard the source, however long the gaps. The source may have been there in any gap.

**Fix.** That sum is gone. An agent goes on only with the dated silence, and only if it is back within 2 s. The package's unit restarts it after 0.5 s.

**Cost.** K25 is wider. While agents keep dying before the timeout, and each is down for over 2 s, a guest whose source is gone waits on. A test demanded the opposite, which cannot be had without this bug:
that half of it is now `known_issue_k25_agents_that_each_live_briefly_…`. The record's `unheard_s` is neither written nor read.

**The simulator's judge excused it,** since it counted the agent's absence as silence, which joined the two. It now forgets a silence when an agent comes back after over 2 s. It then found this bug in 2 of 300,000 runs.

**Test.** `c21_…` in the destination's machine, the engine and the simulator's seeds.

**A tester** of the fix reran `outsider/two-cuts-add-up.py` and `libvirt/k25-full-state-dir.sh`, which passed, and read the changed tests. The simulator's judge excuses less than it did, and only the half that Cost names is no longer demanded.
