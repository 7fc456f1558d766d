# FL5. `rebalance back` exits with 0, and the VM is on a host that fell silent in the drain

**Found by** the tester of the fleet. The move had completed, and the VM was listed as `incoming`.

**Cause,** by reading. The silent host's last word has an incoming copy, which the plan does not count.

**Still open.** `history/back-misses-a-silent-host.py` is expected to fail.
