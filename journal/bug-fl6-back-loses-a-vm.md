# FL6. `rebalance back` loses a VM, and exits with 0

**Found by** the tester of the fleet. The destination's VMM was killed in the postcopy of the rebalance's own move.

**Cause,** by reading. The result is a fresh plan over live copies. A rebalance needs a stored list of what it must do.

**Still open.** `history/back-loses-a-vm.py` is expected to fail.
