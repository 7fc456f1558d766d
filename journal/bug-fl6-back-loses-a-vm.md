# FL6. `rebalance back` loses a VM, and exits with 0

**Found by** the tester of the fleet. The destination's VMM was killed in the postcopy of the rebalance's own move.

**Cause.** The result is a fresh plan over live copies. A rebalance needs a stored list of what it must do.

**Fix.** It [counts what it has done](counting-a-rebalance.md). A spread forgot its losses at a takeover, a consolidation called a host emptied whose VM it had lost, and a VM whose former host was removed went unnamed. All three are fixed with it.

**Test.** `a_vm_that_is_lost_in_a_rebalance_is_named_…`, `vms_whose_host_has_been_removed_…`, `a_consolidation_counts_a_host_as_emptied_only_if_its_vms_live`, and `history/back-loses-a-vm.py`.
