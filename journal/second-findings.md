# The findings against a9b7608, and their tests

A review from outside found no wrong page in a9b7608, but eight ways to lose or hang a VM with both hosts alive, a throttle that could
break a guest's disk, and ways for one host or one guest to stop the others. This page lists each finding, its fix, and the test that holds it.

## Connections

The tests are in `crates/engine/tests/engine`. Each was run on a9b7608's engine, and the words in quotes are what it said there.

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |
| A1 | Any message from the destination passed for a pong, so a control connection that was dead in one direction was never replaced. | Only a pong satisfies a ping, and batches time out on a clock of their own. | `a_control_connection_that_works_only_towards_the_source_is_replaced`: the guest never gets its page. |
| A2 | A new session closed the old one before it worked, and could not start until the bitmap of final pages had come. | Replacements join the old session for as long as it can recover. A new session waits 1 s for the bitmap, and then sends every page. | `a_new_connection_that_never_works_does_not_close_the_old_ones` and `a_new_session_starts_though_large_packets_to_the_source_are_dropped`: both end `in-doubt`, "silent for 10s". |
| A3 | A slow connection was closed first and redialled after. | A stalled connection is rested, and closed only once its replacement has delivered a batch. | `a_blip_closes_no_connection_that_cannot_be_replaced`: `in-doubt`, with no connection left. |
| A4 | With new connections blocked, TCP's backoff outlasted the grace. | `TCP_RTO_MAX_MS` caps the backoff at 1 s, from Linux 6.15 on. On older kernels only half the grace is safe. | `a_cut_within_the_grace_is_survived_with_no_new_connection`: a cut of 9 s with a grace of 12.5 s ends `in-doubt`. On a kernel without the cap the test cuts for 5 s, which a9b7608 survives. |
| A5 | Each fresh stream got new batches, and stalled in its turn. | A replacement gets one batch at a time until one is acknowledged. The rest go to connections that have delivered. | `pages_go_to_the_connections_that_deliver`: 128 MiB have not crossed loopback after 60 s. |
| A12 | Large packets that were dropped in postcopy were reported as silence. | A handshake also counts as having heard the peer. | `a_postcopy_that_dies_of_dropped_large_packets_names_the_mtu`: both hosts say "the other host was silent for 10s". |
| S1 | A held source took `Loaded` for the end and told `InDoubt`, on which the destination killed its guest. | The held source serves until the destination's attempt is over. `InDoubt` kills no guest. Pings do not keep a destination waiting for the commit. | `a_held_copy_serves_a_destination_that_is_still_resuming_its_guest` and `a_running_guest_outlives_the_news_that_its_source_is_in_doubt`: the VM is `lost`. `a_destination_that_never_got_the_commit_ends_though_the_held_source_answers` guards the fix, and passes on a9b7608. |
| S2 | Retransmissions went to a dead urgent connection, while the control connection stood idle. | Every connection has its own timeout, and a stalled one gets nothing until it answers a ping. | `an_idle_guest_arrives_on_the_control_connection_alone` and `…_on_one_stream_of_sixteen`: `lost`. `precopy_finishes_on_the_control_connection_alone`: `stayed`, blaming the MTU. |
| S3 | A source that gave up resumed its guest while it still answered fetches. | It stops serving pages before the resume. | `loading_device_state_never_sees_a_write_from_after_the_pause`: `load` reads the later write. |
| S5 | A fault's wait stayed open if its fetch was never answered, so `fault_latency` overstated. | A wait ends when its page is published, by whatever means. | `a_fault_counts_only_until_a_verdict_ends_it` and `…_a_pushed_page_ends_it`: the wait is still open when the move ends. |
| S5 | A source that had been frozen blamed its peer. | No timeout counts time from before a freeze. | `a_source_that_was_frozen_does_not_blame_its_peer`: "the connection to the other host failed: timed out". |
| D7 | One frame could hold 30,000 deltas, each of which costs a page's hash. | Deltas count towards `MAX_DATA_PAGES`. | `a_frame_has_no_more_deltas_than_it_could_have_pages`: a frame of 129 is acknowledged. |

## The link

The tests are in `crates/engine/src/link/tests`, on a model that cannot run a9b7608's scheduler. [The journal](one-trial.md) has the real runs.

| ID | what went wrong | fix | test, and what a9b7608 did |
| --- | --- | --- | --- |
| Q2 | Other moves' queues lengthened a pause on a slow path. | All other moves stop until a ping meets no queue. | `a_handover_meets_no_queue_on_any_path_and_costs_the_link_little`. The finding had 43 to 58 ms; `host-uneven` now has 5 to 12. |
| S4 | Several sources kept one destination's queue full. | The destination names each a share, and makes them yield for a handover. | `sharing.rs`. On separate machines a guest waited 877 ms, and now 81. |
| S6 | A move with one stream got a seventeenth of a shared destination. | A starved source asks for even shares. | `a_source_with_one_stream_is_not_starved_by_one_with_sixteen`, in which plain TCP gets under a quarter. Not run on real machines. |

## The guest's disks and the throttle

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |
| D1 | The throttle interrupted QEMU's disk I/O, and one failed flush broke the disk for good. | Only the vCPU threads are stopped ([journal](guests-disks.md)). | `vmm/tests/qemu/storage.rs`: `the_throttle_interrupts_no_write_and_no_flush`; the storage saw interrupts. `vmm/tests/attach/throttle.rs`: `only_vcpus_are_stopped_…`; every thread was stopped. |
| D2 | An interrupted write never ended, and the throttle outlived its move's failure, since it ended only after a resume. | As D1. The throttle ends before any other action, and is lifted during a long wait for the disks. | The same tests, and `engine/tests/engine/disks.rs`: `a_move_that_waits_for_a_disk_can_be_cancelled`; the guest was resumed though never paused, and the move never ended. |
| D3 | One hung read froze the guest. The move never ended, and then blamed the destination. | Reads are waited for without stopping QEMU, except with `aio = "native"`. The wait shows as a stall, and ends the move after 10 s. A guest that was never paused is not resumed. | `disks.rs`: `a_hung_disk_is_shown_as_the_stall_…`; no stall showed in 60 s. `storage.rs`: `a_hung_read_is_waited_for_while_qemu_runs_on`; QEMU did not answer. |
| D4 | Each slow flush froze the guest in precopy, once for each scanner thread, and no figure showed it. | Writes and flushes are not waited for, except with `aio = "native"`. One wait serves all. The status has `disk_wait_us` and `longest_disk_wait_us`. | `storage.rs`: `a_flush_is_not_waited_for`; the wait timed out. `disks.rs`: `a_page_is_read_only_after_a_drain_…`; the figures were missing. |
| D5 | A guest stayed throttled while its move could not send. | The driver lifts the throttle after 100 ms of that. | `lab/tests/lab/throttle.rs`: `the_throttle_is_lifted_while_the_link_is_cut` and `…_while_another_move_has_the_link`; with an agent of a9b7608 the guest was still being stopped. |
| A12, third row | A frozen QEMU was listed as `running`, and its move showed no stall and never ended. | The VM is `paused`, with the cause. A pause that is not answered shows as a stall, and the outcome does not wait for the resume. | `vmm/tests/qemu/stopped.rs`: `a_frozen_qemu_is_reported_…`; no cause was given. `disks.rs`: `a_vmm_that_stops_answering_at_the_pause_…`; no stall showed in 60 s. |

## One host against the others

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |
| A6 | One host's reports, each within the bounds, stopped the controller and filled etcd. | [A quota](lying-hosts.md#the-rate-of-reports) on each host's writes to the store, and on the CPU time for reading its reports. | `fleet/src/state/lying_host_tests.rs`: `a_host_cannot_fill_the_store_with_invented_outcomes` and `nor_with_vms_that_keep_changing` (24,000 writes each, where 5,000 are allowed). `fleet/tests/fake_agents.rs`: `a_host_that_reports_without_a_break_…` (4.03 s of CPU in 4.03 s). |
| A12, first row; D7, second point | A completed move often had no `pause_us`, since the destination reported first. | A move is `completed` only once the source's report of the handover is in, and a watch waits for both hosts' figures. If the source did not measure the downtime, the two timelines give it. The store keeps it with the outcome. It stays `null` only if a host is gone before any controller has heard its part. | `fake_agents.rs`: `a_watch_ends_with_the_downtime_…` (`None`). `fleet/src/state/status_tests.rs`: `a_move_is_not_completed_before_its_downtime_is_known` (completed too soon) and `a_downtime_that_the_source_did_not_measure_…` (`None`). |

## One guest against the others

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |
| A7 | An escaped guest held its log's inode lock, and the agent waited for it past `SIGKILL`. | QEMU may not use its userfaultfd. The agent only reads the files that a VMM shares, and a child process trims them ([journal](neighbours.md)). | In `crates/agent/tests/neighbours`: `an_escaped_guest_cannot_stall_a_write_…` (the agent's API timed out), `the_agent_neither_waits_for_a_locked_log_…` (it never answered) and `a_destination_writes_to_no_file_…` (the move failed after a pause of 10 s). |
| A7, found on the way | A VMM could clear `O_NONBLOCK` on the shared userfaultfd, and the agent's read then waited for ever. | The read uses `RWF_NOWAIT`. | `a_vmm_cannot_make_the_agent_wait_on_its_userfaultfd` in `crates/memory/tests/traps`: the read never returned. |
| A8 | A VMM that had closed its userfaultfd kept the agent from starting. Each frozen VMM that had to be resumed also delayed the start by 30 s. | The VM is listed with the cause, is refused a move, and can be stopped. Resumes run in the background. | `the_agent_starts_beside_a_vmm_that_has_closed_its_userfaultfd` (the agent exited) and `…_beside_frozen_vmms_…` (no answer in 60 s). |
| A9 | An escaped guest forged QEMU's locks on a shared base image, and other VMs stayed paused after their commit. | QEMU checks no lock on a read-only image. The agent takes the reader's locks for it. | `an_escaped_guest_cannot_lock_others_out_…`: the move never ended. |
| A10 | QEMU inherited the agent's session keyring and stray descriptors. | The preloaded library closes the descriptors, joins a fresh keyring, and forbids the keyring calls. | `qemu_inherits_no_keyring_and_no_stray_descriptor`: QEMU found the key, and opened `/etc/passwd`. |
| A11 | A guest that suspended itself blocked the drain. | It is moved asleep. | `a_guest_that_has_suspended_itself_is_moved_asleep_…`: "cannot move while it is paused". |
| No cgroups | An escaped guest could use up the host's memory, threads and CPU. | A cgroup for each VMM, where the configuration names a parent. | `cgroup_v2_bounds_…` and `a_mix_of_cgroup_v1_and_v2_bounds_…`. a9b7608 has no such setting; without it the same attacker got its 100 threads, 400 MiB and 8 cores. |
| S5, third point | After an unanswered boot the name was taken, and no VM was listed. | The VM is listed as `starting` for as long as the order takes its name. | `a_vm_is_listed_for_as_long_as_its_boot_takes_its_name` in `crates/fleet/src/state/tests.rs`: the list was empty. |

## The lab's checks

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |
| A13 | The checker excused the VMs that A2 and A4 lost. | Only a fault closes connections, and large packets to the source are no silence. [Three more excuses](lab-checker.md#excuses-that-the-promises-do-not-make) went too. | `lab/src/verdict/tests.rs`: `faults_that_leave_a_working_path_within_the_grace_are_no_excuse_together`. With a9b7608's agents, each of the five fault files now gives a violation of promise 4. |
| A13 | No fault struck one direction of a connection, or some connections but not all. | The keys `direction` and `except`. | `lab/tests/lab/links.rs`: `a_cut_of_one_direction_leaves_the_other_at_full_speed`, `a_fault_on_all_connections_but_one_strikes_later_ones_too`. With them, a9b7608 leaves a guest waiting 34 s (A1) and crawls for 49 s (A5), and both count against promise 8. |
| A13 | Chaos drew no silence between 1 s and the grace, no fault of some connections, and no throttled guest unless asked. | It [draws them all](chaos.md#with-faults-of-some-connections-and-silences-of-any-length). | `lab/src/chaos/draw`: `five_hundred_runs_draw_every_length_of_silence_and_every_partial_fault`. `lab/tests/lab/chaos.rs`: `fifty_runs_keep_every_promise` demands four throttled VMs. With a9b7608's agents, 2 of 100 runs fail. |
| D6 | The lab's guest never changed a page back, nor stored without a change. | The keys `toggle` and `rewrite`. | `lab/src/guest/memory.rs`: `two_toggles_restore_a_page_and_a_rewrite_keeps_it_and_a_missed_toggle_is_seen`. This was a gap in the tests, not a bug of a9b7608. |

## The engine's tests

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |
| A13 | The tests shared one process, so they ran four at a time, which hid A3. | [A process for each](engine-tests.md). | It is a fault of the tests, so no test shows it. Those that were wrong under load [were replaced](engine-tests.md#tests-that-were-replaced). |
| D6 | The tests passed with deliberate bugs that corrupt memory. | New tests, in `tracking.rs` and `deltas.rs`. | They pass on a9b7608, which is right. [Each deliberate bug fails one](engine-tests.md#deliberate-bugs). |

## A host that swaps

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |
| `make paging` | A move failed after 10 s without a page. The agents were seen to wait for their own swapped memory. | [The agent locks its own memory](locked-memory.md), and never guest RAM. | `lab/tests/lab/swap.rs`: `swap_takes_guest_ram_in_mid_move_and_none_of_the_agents_memory` (18,328 KiB of the agent in swap). For a host that refuses: `agent/tests/agent.rs`: `an_agent_that_may_not_lock_its_memory_warns_and_takes_a_vm`; `memory/tests/traps/paging.rs`: `memory_is_not_locked_under_a_limit_that_binds`. |
