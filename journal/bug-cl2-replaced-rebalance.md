# CL2. `rebalance back` exited with 0 for another rebalance's end

**Found by** the tester of the clients. A second rebalance was started while the first command waited. Both printed `finished`, and three VMs never went back.

**Cause.** The command polled the latest rebalance, and never asked whether that was its own.

**Fix.** It knows its own by its start, and exits with 1 once that has been replaced. A rebalance never has the start of the one that it replaces.

**Test.** `a_rebalance_never_has_the_start_of_the_one_that_it_replaces` in `fleet/src/simulator/rebalance_tests.rs`; `clients/replaced-rebalance.sh`.
