# The findings against a9b7608, and their tests

A review from outside found no wrong page in a9b7608, but eight ways to lose or hang a VM with both hosts alive, a throttle that could
break a guest's disk, and ways for one host or one guest to stop the others. This page lists each finding, its fix, and the test that holds it.

## Connections

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |

## The guest's disks and the throttle

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |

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
| S5, third point | After an unanswered boot the name was taken, and no VM was listed. | The VM is listed as `starting` for as long as the order takes its name. | `a_vm_is_listed_for_as_long_as_its_boot_takes_its_name` in `crates/fleet/src/state/tests.rs`: the list was empty. |

## The lab's checks

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |
| A13 | The checker excused the VMs that A2 and A4 lost. | Only a fault closes connections, and large packets to the source are no silence. [Three more excuses](lab-checker.md#excuses-that-the-promises-do-not-make) went too. | `lab/src/verdict/tests.rs`: `faults_that_leave_a_working_path_within_the_grace_are_no_excuse_together`. With a9b7608's agents, each of the five fault files now gives a violation of promise 4. |
| A13 | No fault struck one direction of a connection, or some connections but not all. | The keys `direction` and `except`. | `lab/tests/lab/links.rs`: `a_cut_of_one_direction_leaves_the_other_at_full_speed`, `a_fault_on_all_connections_but_one_strikes_later_ones_too`. With them, a9b7608 leaves a guest waiting 34 s (A1) and crawls for 49 s (A5), and both count against promise 8. |
| D6 | The lab's guest never changed a page back, nor stored without a change. | The keys `toggle` and `rewrite`. | `lab/src/guest/memory.rs`: `two_toggles_restore_a_page_and_a_rewrite_keeps_it_and_a_missed_toggle_is_seen`. This was a gap in the tests, not a bug of a9b7608. |

## The engine's tests

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |
