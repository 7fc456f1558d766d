# FL5. `rebalance back` exits with 0, and the VM is on a host that fell silent in the drain

**Found by** the tester of the fleet. The move had completed, and the VM was listed as `incoming`.

**Cause.** The silent host's last word has an incoming copy, which the plan does not count.

**Fix.** A rebalance [counts what it has done](counting-a-rebalance.md). A silent host's last word no longer hides the registry's later entry, so the VM is `unknown` there.

**Test.** The two tests `a_vm_whose_move_to_a_silent_host_has_completed_…`, and `history/back-misses-a-silent-host.py`.
