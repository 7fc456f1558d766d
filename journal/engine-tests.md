# The engine's tests

## A process for each test

**The problem.** All the engine's tests shared one process, and so one mmap lock. With 32 at a time on six busy cores, 13 of 216 failed, most because placing a
batch had waited 1 to 7 s for that lock. Running four at a time cured that, but it also hid a real loss of a VM (A3 in [the findings](second-findings.md)).

| option | for | against |
| --- | --- | --- |
| `cargo-nextest` | A process and a timeout for every test of the workspace | `make test` would have to fetch and build it. Plain `cargo test` would still share a process. It runs test programs side by side, so the lab's tests would need new limits. |
| A helper that each test calls, as the tests of floods had | No dependency | A test that forgets it shares the process, and nothing says so. |
| **The `test-fork` crate** | Two lines replace `#[test]` in the whole test program, under any runner | No timeout, so `Pair` aborts a test after five minutes. |

The third is the least that does it. Only the chosen one was built.

## Tests that were replaced

Each was wrong about what it may expect of a busy machine, or knew too much of the engine. Their assertions on pages and outcomes are unchanged.

| test | what was wrong | now |
| --- | --- | --- |
| The two `a_fetch_…` tests of deltas | They took every copy on the urgent connection for the answer to a fetch, though retransmissions can go there too. | They take the frames that are not batches, on any connection. |
| The two `a_held_copy_…` tests of `progress.rs`, `the_move_of_a_held_copy_is_forgotten…` and `a_cut_past_the_grace…` | A grace of 0 to 1.5 s also cuts precopy's timeout to 3 s, so the VM could stay before the fault was reached. | The grace is 10 s, and the cut lasts past it as before. |
| The three `strangers_…` tests | The test's own flood could take more than the 3 s that a greeting has. | The flood is made again if it left under 0.5 s. That is decided before any greeting is sent, so no refusal is tried again. |
| `an_old_source_that_takes_a_second…` | The test's sleep and its lateness could pass the 3 s that a fetch has. | The same: it starts again if its own answer took over 2.5 s, before it looks at the session. |
| The other four tests of deltas, and `a_round_5_copy…` | They took the number of waits for the disks for the number of the round. | The guest writes when a new version of the page is seen on the wire. |

With a process each, the tests were then run 32 at a time beside 30 busy loops on six cores. Three more proved wrong, and each cause was confirmed before its test was changed.

| test | what was wrong | now |
| --- | --- | --- |
| `a_guest_does_not_wait_for_the_bulk_streams…`, in 2 runs of 3 | It held batches on every connection. Retransmissions now reach the control connection after 600 ms, so it blocked the last way that the fetch's answer had. A guest that faulted 300 ms late showed it on an idle machine. | A batch on the control connection is held back without blocking what follows. The page can still come only as an answer. |
| `a_new_session_pings_without_waiting…`, in 3 of 8 | If the verdicts overtook the commit in the tap, the guest was whole and the move completed after 6 pings. | The cut starts at the commit or the first verdict. |
| `a_leaving_guest_that_truncates…`, in 1 of 3 | Scans and round trips alone took 88 ms, so the default pause of 50 ms could not be met, and the engine rightly said so. | A test's pause goal is 5 s unless it sets its own. |

After that, ten runs under the same load passed all 101 tests.

## Deliberate bugs

**The problem.** A review put bugs into the page path, and the tests passed with most. No test had a write that tracking cannot see, or a guest busy enough for rounds to follow without a gap.

The new tests know the engine only by the wire and the guest. The guest writes when it sees a copy of a page go by, so load does not change the order, and it never writes that page again, which would
cover up a loss. Each bug was put in by hand and is not kept, since it belongs to code that will change. Each test was run ten times with its bug, and failed ten times.

| bug | the test that fails |
| --- | --- |
| Pages are queued before the wait for the disks | `a_page_is_read_only_after_the_disk_has_finished_writing_it` |
| Only a scan's last group of chunks can call for that wait | The same |
| A panic whenever a round follows without a gap | `rounds_that_follow_without_a_gap_lose_no_write` |
| Such a round keeps the number of the one before | The same |
| Such a round starts with a scan under way | The same |
| Holes are found before tracking starts | `a_hole_that_is_filled_while_tracking_starts_arrives` |
| The key for deltas is a constant | `each_attempt_has_its_own_key_for_deltas` |
| A late copy overwrites a newer one | `a_round_5_copy_held_back_until_round_6_was_sent_does_not_win` |

The workers replaced that code, so the bugs were put in again, with more that the new code invites. Four of them passed every test of a whole move that was aimed at them, since the orders
that they need had become rare. `source/tests.rs` now calls the outbox in the workers' place, and forces each order. The last two columns are failures out of runs.

| bug, in the workers' code | a whole move (`tracking.rs`, unless named) | `source/tests.rs` |
| --- | --- | --- |
| A batch is read without waiting for its ticket | 3 of 3 | 10 of 10 |
| Only `launch` omits that check, which matters when another worker has taken the batch before it | **0 of 3** | 10 of 10 |
| Only a scan's last group of chunks can call for a ticket | **0 of 3** | 10 of 10 |
| The ticket is taken before the scan | **0 of 3** | 10 of 10 |
| Arming takes no ticket | 3 of 3 | 10 of 10 |
| A later scan takes none | 3 of 3 | |
| An abort whenever a round follows without a gap | 3 of 3 | 10 of 10 |
| Such a round keeps the number of the one before | 3 of 3 | 10 of 10 |
| Such a round starts with a scan under way | **0 of 3** | 10 of 10 |
| Precopy ends with a scan under way | | 10 of 10 |
| A chunk's holes are listed just before it is armed, and not after | 3 of 3 | |
| The holes found at the start are trusted when a chunk is armed | 3 of 3 | |
| An unarmed chunk passes for clean | 3 of 3 | |
| The key for deltas is a constant | 3 of 3, `deltas.rs` | |
| A late copy overwrites a newer one | 3 of 3, `ordering.rs` | |

**What failed,** before the workers.

- A round that starts with a scan under way had never been shown to corrupt, and the first test missed it in 10 runs of 10. A log showed why: the chunk's second scan came before its first read.
  It takes a chunk that is last in both rounds, a full link, and a wait for the disks that drains the queue. With waits of 2, 10 and 40 ms the test caught it in 1 of 10, 17 of 18 and 0 of 6 runs, at various
  rates. So it waits 10 ms, and moves the guest at two rates. That bug and the one of holes are races, so catching them is likely, not certain.
- The old tests of deltas caught the bug of the last group by accident, and their replacements did not. The disk's test caught it in 4 runs of 16, until its guest was made mostly holes, so that one scan covers many chunks.
- The first test of A2 healed its cut only when a new session was accepted. The fix opens no new session while the old one can recover, so the cut never healed. It now lasts 4 s, as in the finding, and still fails on a9b7608.

## What a second reader found in the workers

No way to a wrong page or a lost wake-up, and two other faults.

| fault | fix | test |
| --- | --- | --- |
| Writes no longer block, so nothing bounded what waits for a socket. A destination that reported a stall, answered the ping without reading it, and repeated that, grew the source by 51 MiB for each 64 MiB that it sent. | A report takes effect at the next tick, and a connection fails when 4 MiB wait behind its largest frames. | `a_destination_cannot_fill_memory_with_the_pings_that_it_provokes`, `a_peer_that_reads_nothing_…` |
| A wait for the disks was measured as all pages sent, divided by the batch size, before and after. The batch size follows the path's rate, so after a million pages a fall from 100 to 99 counted as 101 batches sent. The lookahead grew by twice that, and chunks were armed early. Found by reading; the cost was not measured. | Subtract pages, then divide. | `pages_that_were_sent_before_a_wait_never_lengthen_the_lookahead` |
