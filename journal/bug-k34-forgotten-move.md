# K34. A move that its controller and both hosts forgot got no outcome

**Showed.** From the code. After a new leader and two reboots, `migration show` knew no such move, though its VM was rightly listed.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** The store had a move only once its outcome was final.

**Fix.** Each order is stored, and no move is shown before that. Its outcome replaces it. An order that no host reports is `in-doubt`, which is all that anybody knows, until a host does report it. It has `stayed` if both hosts answer, are idle and have kept their records, and the source's copy runs in its old epoch: the order was never sent.

**Cost.** One more write for each move, under `orders/`, which earlier releases ignore. With etcd a move waits for it. A lone controller's move does not, but the answer to `vm migrate` does.

**Test.** `fleet/src/state/status_tests.rs`: `a_move_gets_an_outcome_though_its_controller_and_both_hosts_forget_it`, and the two after it.

**Second reader.** Put back both `state_dir`s after a move had completed, and the store too after the VM had come home. The move was `in-doubt`, never `stayed`. Epochs come from the clock and are caught up from the RAM file, so only the very copy that was to move can match. A controller of the first release led on an etcd that had an order, and the next upgrade settled it.
