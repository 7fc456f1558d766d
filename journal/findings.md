# The first release's seventeen findings, and the test of each

An outside review of c4d8218 found seventeen faults. A reader who wrote none of the fixes then ran each fix's tests against c4d8218: by copying them
into a checkout of it, or by giving the lab that release's `decant`. Every failure below was seen in that way, unless the row says otherwise.
Tests are named by their file under `crates/`.

| | finding | test | on c4d8218 |
| --- | --- | --- | --- |
| F1 | A migrating page passes for a hole | `engine/tests/engine/holes.rs`: `precopy_sends_pages_that_lseek_calls_a_hole`, `a_fetch_brings_a_page_that_lseek_calls_a_hole` | Both moves complete, with wrong pages. |
| F2 | A `writeback` disk does direct I/O | `vmm/tests/qemu/tracking.rs`: `writeback_reads_are_waited_for_since_fuse_may_make_them_direct` | 512 pages are wrong. |
| F3 | A stream that cannot be redialled kills the VM | `engine/tests/engine/progress.rs`: `a_stream_that_cannot_be_redialled_leaves_the_others_alone`, the three `postcopy_finishes_on_…_alone` | The first move fails. In the others the guest never gets its page. |
| F4 | A stalled urgent connection hangs the guest | `progress.rs`: `a_page_whose_fetch_is_never_answered_still_comes`, `a_guest_does_not_wait_for_the_bulk_streams_when_the_urgent_connection_stalls` | The guest still waits after 60 s. |
| F5 | Nothing notices a lack of progress | `progress.rs`: `a_precopy_that_makes_no_progress_says_so_and_ends_without_a_pause`, `a_postcopy_that_makes_no_progress_says_so_and_ends_after_the_grace` | With the checks of `stalled_s` taken out, since it has none: after 60 s the precopy has not ended, and the postcopy is not shown as paused. |
| F6 | A qcow2 image reaches any file, as root | `vmm/tests/qemu/sandbox.rs`: `an_image_that_names_another_file_is_refused`, `each_qemu_is_an_unprivileged_user_of_its_own`, `a_guest_that_takes_qemu_over_reaches_nothing_of_the_host_or_another_vm` | The image is launched, QEMU is root, and it opens the stand-in for the host's key. |
| F7 | A guest fills `state_dir` | `sandbox.rs`: `a_guest_cannot_fill_the_disk_even_with_no_agent`; `agent/tests/agent.rs`: `only_the_end_of_a_vmms_log_is_kept` | The log passes its limit, and is never trimmed. |
| F8 | A lying host poisons epochs | All ten of `fleet/src/state/lying_host_tests.rs`; `agent.rs`: `an_impossible_epoch_is_forgotten_at_a_restart_and_refused_from_then_on` | All fail. The agent keeps epoch 2^64-1. |
| F9 | Strangers keep the source out | `engine/tests/engine/crowds.rs`: the three `strangers_from_…`, in their present form | From 64 and 100 addresses the first stream is kept out, and from 1,000 the control connection. |
| F10 | A slow disk collapses precopy | `progress.rs`: `a_slow_disk_does_not_hold_up_the_network` | The move fails after 10 s. This holds the lock's part. The size of a stretch has only a unit test of new code, in `scanner.rs`. |
| F11 | `running`, while QEMU has stopped the guest | `lab/tests/lab/monitoring/stopped.rs`: `a_guest_stopped_by_full_storage_is_listed_as_paused_and_runs_again_by_itself` | The guest boots, and is never listed as `paused`. The two tests in `vmm/tests/qemu/stopped.rs` need the new API, and were not run there. |
| F12 | A healthy VM is `failed` | `fleet/src/state/status_tests.rs`: `a_vm_that_moved_out_of_sight_is_unknown_and_only_its_destination_is_named`, `with_no_record_of_a_move_every_host_that_was_never_heard_is_named` | Both fail. The test of `--if-failed` needs the new API. |
| F13 | A final fate flips | `status_tests.rs`: `stayed_is_final_though_the_source_turns_out_to_have_died`, `a_new_controller_tells_the_same_outcome_and_cause`; `agent.rs`: `a_cancel_at_the_destination_is_not_blamed_on_an_operator` | All fail. The last says "cancelled by an operator". |
| F14 | Misleading messages | `status_tests.rs`: `a_drain_is_blocked_by_the_true_cause_and_not_by_what_the_failed_move_left`; `agent.rs`: `a_refusal_for_lack_of_space_names_the_directory`; `fleet/tests/fake_agents.rs`: `a_refusal_names_the_host_that_gave_it`, `postcopy_during_setup_is_told_that_the_move_has_not_begun`, `a_watch_ends_with_the_postcopy_time_though_the_source_reports_first` | All fail. `the_transfer_rate_counts_bytes_on_the_wire` and `a_server_that_vanishes_is_explained_without_a_link_to_a_library` were not run there. |
| F15 | The walk for holes outlasts a reconnection | `holes.rs`: `a_new_session_pings_without_waiting_for_the_holes_to_be_found` | The new agent has not pinged after 60 s. |
| F16 | Tests that cannot fail | `lab/tests/lab/qemu.rs`: `linux_notices_wrong_pages`, `the_kvm_guest_notices_a_stale_kvmclock_or_steal_time`; `workloads.rs`; `paging.rs` | The fault was in the tests, so there is nothing to fail. [The review](independent-check.md#the-fixes-of-the-seventeen-findings) has each. |
| F17 | Gaps in the docs | `agent.rs`: `a_vmm_is_told_its_migration_and_epoch` | The VMM is told neither. The rest is prose. |
| | A destination's agent comes back after the grace | `lab/tests/lab/promises.rs`: `moves_when_the_destinations_agent_comes_back_after_the_grace`, `moves_when_both_agents_come_back_after_the_grace`; `progress.rs`: `a_held_copy_still_serves_a_guest_that_is_alive` | In the lab the guest is killed, with both hosts alive. In the engine it never arrives. |
