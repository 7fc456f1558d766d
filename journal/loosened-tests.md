# Tests that had been loosened

Several tests were changed after they failed, and so hid bugs. Each now has a replacement as strict as its first form. [K6](bug-k6-emulated-boots-abort.md),
[K7](bug-k7-paging-test-stopped-early.md), [K8](bug-k8-vhost-net-test.md), [K9](bug-k9-hugetlbfs-domain-untested.md), [K20](bug-k20-io-thread-hangs.md) and [K43](bug-k43-tap-stayed-down.md) have files of their own,
and the checker's excuses went with [C2](bug-c2-timeout-charged-with-recovery.md).

| what was loosened | now |
| --- | --- |
| Four tests of the engine had postcopy timeouts of 0 to 1.5 s, which became 10 s. | Each runs with both. |
| Every move of QEMU or libvirt in the lab had a downtime goal of 8 s, and so bore 8 s of silence in the pause, where users get 1. | They have the default goal, unless postcopy is forbidden. |
| `fault-mtu-and-cut` had to spend 8 s in postcopy, which it does with no cut. | The drain must also take 3 s more than the link needs. It takes 5.8 s more, and 1.6 with no cut. |
| The test of a newer QEMU passed whether or not the domain moved. | The domain moves, or stays because [QEMU refuses its virtio state](newer-qemu.md). No other failure passes. |
| Chaos's network runs once had half their timeout, by mistake, and no test noticed. | `no_silence_of_a_network_run_outlasts_its_postcopy_timeout` |

The engine's own tests keep their downtime goal of 5 s, since a busy machine cannot meet 50 ms. `a_late_pong_ends_the_pause_only_if_…` has the default.

## A step of the wall clock

The lab converted the agents' times to its own clock with one offset, read at its start. A rollout once had 12 true `stayed` outcomes called false, on a machine whose wall clock had stepped by a minute.
We infer that each retry was blamed on the move before it. The lab now reads the offset at each conversion, and remembers the earlier ones for times from before a step (`lab/src/clock.rs`).

**Second reader.** Each replacement was read against what it replaces, and none asserts less. The four engine tests with short timeouts passed 25 times on an overloaded machine.
The clock's conversion is right, but a time that fits both sides of a step is put on the later one.

`neither_an_old_kernel_nor_the_last_second_makes_a_shorter_cut_an_excuse` was read against the test that it replaced. It keeps that one's three violations, makes its one excuse a violation, and excuses only a cut of the whole timeout. So it is stricter.

## Three later replacements

A second reader checked each.

- The two tests of a revocation in precopy now fill the guest with noise, so that the move cannot end before the revocation. They assert what they did, and both fail if a revocation closes no connection.
- `failed-flush.sh` is stricter: a move that fails for another reason than its flush no longer passes. It asks again only while the hosts are not ready for a move.
- `known_issue_k41_ram_…` has the same sizes and the same bound, and stores the pages by the destination's own two calls. But it makes no move, so it would not notice a fix that lay in the agent or the engine. Such a fix must bring the move back.

## The last changes

A second reader checked each.

- The domains' soak is stricter. A power cut excuses the same guests as before, and that excuse can now only be taken away. Both new planted cases were run: the one is flagged, and the other is not.
  `PLANT=1` plants all that it did. `PLANT=WORDS` that matched no name planted nothing and passed; that now fails the set-up.
- `started-on-drained.sh` asserts all that it did about the hook. Its retry is for one error alone, the destination's job, which [is documented](../docs/libvirt.md) and ends by itself; after 60 s the script still fails.
  Its wait before the second drain did hide a fault, which is now [E26](bug-e26-drain-just-after-a-move.md), with a test of its own.
- `x6_a_poll_of_libvirts_own_move_…` still needs a cancel, and the same answer to the poll. The second cancel that it drops is one that the proxy now sends on purpose, and `x6_a_cancel_that_no_agent_heard_…` covers that.

## The lab's aim, and a test of Y5

A second reader checked both.

- [The lab's aim](sabotage.md#faults-that-found-nothing-to-act-on) asserts what it did. No workload, limit or test changed, and a fault that is not in place on an open stream still fails the run.
  The lab now accepts two cases that it called misses: a stream that closes just after its fault is in place, and a fault on a stand-in. Each is a real fault on a live stream of the same move, and no two faults share a stream, so the move bears as many as before.
  The wait for a stream ends at the pause, and a device that is made early limits nothing until its filter is added. `slow_streams_…` was run once; the stand-ins were only read.
- `a_committed_move_that_loses_its_connections_waits_for_threads` is now `a_committed_source_that_loses_its_connections_dials_with_no_new_thread`, and is stricter. It has the same guest, cut and assertions, but never lifts the limit on threads.

## The tests of W3 and K28

A second reader checked both. W3's keeps its assertion and gains one. K28's has the same set-up, now in a helper, and the same assertions.
