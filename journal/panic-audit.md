# What can make a daemon panic, and why an agent grows

Any panic aborts a daemon. Release builds let integers wrap, but `Duration` and `Instant` arithmetic, indexes and slices panic in every build.

## What was covered

Clippy's `unwrap_used`, `expect_used`, `indexing_slicing`, `string_slice`, `arithmetic_side_effects`, `panic`, `unreachable` and `missing_assert_message` flag 974 lines
in the crates of the agent, the controller and the proxy. A search added the calls that panic inside `std`, such as `from_secs_f64`, `clamp` and `split_at`.
Every line was read. It was traced to its callers where a value comes from a peer, a guest, a user, a record, a parameter or a measurement. The rest have constants,
counters, or indexes into a table that the same code built. The parsers of pages, deltas, codecs, frames and TLS records were left to their fuzzers.

Reading cannot settle the controller's indexes, which rest on invariants across files. So `fleet/src/state/random_tests.rs` has hosts report anything at all,
among an operator's requests and dry runs: 300 seeds in `make test`, and once 25,000.

## What was found

| who | could | fix | test |
| --- | --- | --- | --- |
| The host | abort a daemon, by having no thread to give | [Y5](bug-y5-thread-cannot-start.md) | |
| An escaped guest | claim in the pause that a ROM had grown to any size, and the agent took 9 bytes for each page | The sizes are checked again. | `a_block_that_claims_to_have_grown_huge_…` |
| A move's record | abort every agent that started, by parsing but lacking its address. Its size or its seconds could be out of range too. | It counts as damaged. | `a_record_that_parses_but_…` |
| A record of libvirt's own migration | keep the agent from starting, unnamed | [H13](bug-h13-small-things-in-recovery.md) | |
| A host | make each rollout's dry run spin for two minutes and fail, by listing a held copy that calls for a repair | The simulator leaves under way the repairs that it does not model. | `no_report_makes_the_controller_panic` |
| A host | wrap two of the planner's sums, which changed only the order of hosts and moves | Wider, and saturating. | the same |

One `expect` in `Agent::outgoing` became an error, though no way to it was found. None of this costs anything.

Nothing was found by 25 minutes of all twelve fuzz targets, which shared eight busy cores, or by `make fuzz` on a busy machine at `9ec6cbe`; by 3,000 random requests to each API (`checks/findings/fleet/fuzz.sh`); or by
`a_move_completes_with_its_parameters_at_their_extremes`.

**Left as they are.** An agent that cannot overwrite the one byte of a handover's step aborts, since going on could run two copies. etcd is trusted to answer with keys of the range
that was asked for. A daemon that cannot start its runtime's two threads does not start.

## The agent's growth

An agent had been seen to grow by about 20 MiB in 1,400 moves. Two agents at 64dcabd swapped two VMs of 16 MiB, over TLS, on 32 cores. Their anonymous memory in MiB, and the controller's:

| moves | 0 | 200 | 1,200 | 2,400 | 7,200 | 9,800 |
| --- | --- | --- | --- | --- | --- | --- |
| an agent (mean of both) | 3.3 | 18.5 | 20.2 | | 22.6 | 23.1 |
| with one arena, and free pages returned at once | 2.5 | 11.3 | 13.4 | 14.0 | | |
| the controller | 3.4 | 5.8 | 11.3 | | 11.8 | 11.8 |

Threads and descriptors stayed as they were. The controller stops once it has its 1,000 outcomes and 4,096 events.

**An agent's growth is memory that jemalloc holds, and no leak.** With glibc's allocator, which counts them, the bytes in use were 0.55 MB at the start, 1.14 MB after 200 moves,
and 1.21 MB after both 2,400 and 3,000. That is with the 65 moves that an agent remembers. In a dump of the heap after 7,200 moves, the only pointer to our code that occurred thousands of times
was in lists that had been freed. A move starts dozens of threads, which jemalloc spreads over four arenas for each core, and each arena keeps slabs that are nearly empty.
So the growth slows as the arenas fill, to about 200 bytes a move after 7,000. `twenty_moves_leak_nothing` guards against leaks of buffers, threads and descriptors. The fallback and the proxy were not measured.

**Second reader.** The fixes were read. One was wrong: see [H13](bug-h13-small-things-in-recovery.md).
