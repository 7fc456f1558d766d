# CL4. A fault in a rebalance's last move gave exit code 0

**Found by** the tester of the clients. The destination's agent restarted, and `rebalance back` printed `finished` with the VM still away.

**Cause.** A move with a silent host was neither waited for nor planned again, so the plan was empty.

**Fix.** The VM of such a move is named as left over, with the silent host, so the command exits with 1. To wait for that host could take for ever.

**Test.** `a_vm_whose_move_is_cut_off_is_named_at_the_end_of_a_rebalance` in `fleet/src/simulator/rebalance_tests.rs`; `clients/back-with-a-fault.sh`.
