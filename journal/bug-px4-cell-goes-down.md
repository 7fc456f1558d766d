# PX4. A cell that went down made a host `drained`

**Showed.** Nova was snapshotting a server on the host. The cell's database went away for a second, and the drain exited with 0.

**Found by** the tester of the connectors, on a real OpenStack.

**Cause.** Nova leaves such a cell out of its lists, and answers 200. An empty list passed for an empty host.

**Fix.** Each list ends with a read of the host's service, which must be there. One that would allow the drain is made twice. A server that has left the list is asked for by its ID, which fails while its cell is down.
The store also keeps whether Nova has ever listed a host, so one that is left out does not pass for no compute host.

**Not chosen.** Microversion 2.69 marks a cell that is down only in a list with no filter. Placement's allocations would need one more endpoint, which a controller may not reach.

**Test.** `a_cell_that_is_down_for_any_time_does_not_pass_for_an_empty_host`, `a_compute_host_that_only_nova_knows_for_one_is_not_drained_while_nova_leaves_it_out`.
