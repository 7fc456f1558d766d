# Y5. A thread that could not start aborted the agent

**Showed.** From the code, then with `clone` refused by a seccomp filter, and under a real `RLIMIT_NPROC`. An abort fails every precopy of the host, and its postcopies wait for the next agent.
The controller aborted likewise at its next write to the store, and the proxy cut off a caller who might be waiting for a committed move.

**Found by** the reviewer of the wire, in the review of 1d217ea, as a part of [Y1](bug-y1-stranger-piles-up-threads.md).

**Cause.** `std::thread::spawn` and tokio's `spawn_blocking` panic if no thread starts, and any panic aborts a daemon.

**Fix.** The crate `threads` starts them, and Clippy refuses those two calls in a daemon.

- A move reserves its threads before it is recorded, and one spare. Before the commit, a thread that cannot start fails the move, with that cause.
- Resuming, killing, and dialling after the commit fall back on the spare. A new session's first worker falls back on a second spare, and one is enough.
- The agent's own clearing up is queued, and tried again every second. A command, a dry run or a call to the proxy is refused, with the cause.
- The controller writes to its store on the thread that it has.

**Cost.** For each move, one idle thread on its destination and two on its source.

**Test.** `engine/tests/engine/threads.rs`, `life::an_agent_without_threads_…`, `a_controller_without_threads_…` in `fleet/tests/fake_agents.rs`, and `y5_…` in `proxy/src/tests.rs`.

**A shortage in postcopy.** Each new connection needs a thread on its destination. A move that lost all its connections during a shortage was charged that time as silence, and its guest was killed.
Now each caller that is dropped for lack of a thread starts the timeout of every guest in postcopy afresh, since it may have been the source. So a source that is really lost is reported late if others call during a shortage.
The two `y5_` tests in `core/src/destination/machine/tests.rs` and `engine/tests/engine/threads.rs` show it.

**Left open then, and since fixed: see [standby threads](standby-threads.md).** That guest waits until there are threads, and its source's copy is `held` meanwhile: `known_issue_y5_…`. A fix needs standby threads that strangers cannot take, though a connection names its move only after its handshake.
The threads of the lost connections do end, which makes room unless another process takes it.

**A lost source during a shortage.** Each dropped caller also counted as progress. So a move whose source was lost showed no stall and fired no alert, and stayed `postcopy-active` while its guest hung.
Now only the timeout begins afresh. The move shows `postcopy-paused`, and `stalled_s` counts from its last page: `y5_callers_that_find_no_thread_do_not_hide_…`.
The guest is still not ended, nor listed as `failed`, until the callers or the shortage stop: `known_issue_y5_a_lost_source_…`. That needs the same standby threads, and was not tried.
Excusing only callers from the source's address would be small, but would kill a guest whose source dials again by another route.

**Second reader.** Read for work that waits behind a blocked call on the spare thread. A resume before the commit has nothing ahead of it. After the commit a resume can wait behind a dial, and a destination's kill behind a resume,
each until that call's timeout or the next free thread. Neither lets a second copy run. Only the limit above was run.

**Second reader, of the shortage in postcopy.** Both `y5_` tests failed without that fix. By the code, a stranger can hide a lost source only while the host can start no thread; the guest waits meanwhile, and no second copy runs.
A source's new session needed a thread for its workers, so a guest that made no fetch was lost 20 s after its postcopy timeout. It now has a spare: `y5_a_committed_source_sends_pages_…` loses its guest without one.

**Second reader, of that spare.** No fault found. Its test fails without it, and the nine tests of `threads.rs` passed five times. The rest was only read.
The spare takes jobs in order and each waits only for earlier ones, so they cannot deadlock. A job drops what it holds before it counts as ended, and the spare ends after its runner and its last job.
A source that is recovered after a restart now needs three threads, where it needed two.

**Second reader, of the hidden stall.** No fault found. By reading, the timeout counts as it did. `y5_callers_that_find_no_thread_do_not_hide_…` fails without the fix, and the engine's `y5_` tests gave the same result six times.

## The standby threads were kept by silent connections

A destination keeps eight standby threads for the connections of committed moves. One move dials 18, so it took them all. If those were then cut off with no reset, nothing closed them, and no replacement of any move found a thread until the shortage ended.

More threads would only need more faults. Now a caller that finds no thread closes the connections on standby threads that have had no byte for 3 s (`destination/standby.rs`). That is the rule for a full session: close only to make room.
Connections that work keep their threads, so other moves wait for their turn, and none is killed for it. Without the fix `connections_that_have_gone_silent_give_up_the_standby_threads` fails.

That a lost source is reported is held by `a_lost_source_is_reported_though_strangers_find_no_thread`, which is the former `known_issue_y5_a_lost_source_…` with the same assertion. For strangers that stay connected, see [A8](bug-a8-strangers-hold-the-standby-threads.md).
