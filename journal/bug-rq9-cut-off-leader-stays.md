# RQ9. A leader that was cut off from all agents led for longer than 10 s

**Found by** the tester of the record. It resigned after 12.6 s.

**Cause.** The 10 s began only once the hosts counted as unreachable, 3 s after their last word.

**Fix.** They count from the last report of any host.

**Test.** `checks/findings/history/cut-off-leader.py`.
