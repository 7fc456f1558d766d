# An agent on a host that swaps

## The problem

`make paging` swaps, migrates and compacts the hosts' memory without a break, and the agents are in the same cgroup as their guests. A reviewer
saw one of three runs of its huge-page test fail at a9b7608, because no page arrived for 10 s. In slow moments of another run, the agents waited for
their own swapped heap and for their mmap lock. On a real host, a guest in postcopy would wait with them.

## Locking

The agent calls `mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT)` at its start, and `munlock` on each mapping of guest RAM before it touches a page of it.

| option | |
| --- | --- |
| A cgroup with `memory.swap.max=0` | Not built. It needs a cgroup that the agent may not have, the guest RAM that a destination allocates would be charged to it, and code could still be dropped. |
| `mlockall` without `MCL_ONFAULT` | Not built. It would fill each 2 MiB stack, and every hole in guest RAM as soon as that is mapped. |
| `mlock` on chosen buffers | Not built. One swapped page of any stack or queue stalls a thread as well. |
| **`mlockall` on fault** | Kept. `agent_peak_mib` is unchanged. |

`RLIMIT_MEMLOCK` is a trap. Under a limit that is large but finite, `mlockall` succeeds, and every later `mmap` counts against the limit, so a large guest
could not be mapped at all. The agent therefore locks only if no limit binds it, and otherwise warns. The packaged unit runs as root, whose `CAP_IPC_LOCK`
lifts the limit. We did not add `LimitMEMLOCK=infinity`, because the VMMs would inherit it.

## A locked heap must still shrink

jemalloc returns free memory with `MADV_DONTNEED`, which the kernel refuses for locked pages. With the lock alone, `twenty_moves_leak_nothing` fails: each
agent's heap grows from about 33 MiB to about 70. We built two cures. Medians of 21 moves of a 512 MiB `oltp`, in turn, on a busy machine:

| | downtime, ms (quartiles) | `agent_peak_mib` | wire ratio |
| --- | --- | --- | --- |
| a9b7608, not locked | 2.8 (2.6 to 3.4) | 46.5 | 1.12 |
| jemalloc's `retain:false`, which frees with `munmap` (built in bbfa971, removed in 9658987) | 4.6 (4.4 to 5.2) | 58.5 | 1.17 |
| **Replace `madvise`, and pass `MADV_DONTNEED_LOCKED`** | 2.7 (2.5 to 3.2) | 46.5 | 1.12 |

We expected the documented option to cost nothing, and it passed every test. But with it each growth of the heap is an `mmap`, which is our guess at the
longer downtime. Replacing a function of the C library is less pretty, but leaves the allocator's behaviour exactly as it was. jemalloc's extent hooks
could do the same, but would have to be set on each of its arenas, of which there are four for each core.

## The mmap lock

We sampled the kernel stacks of the agents' blocked threads every 0.3 s, through one run of the huge-page test each, side by side. Both runs passed.
The locked agent was the one with `retain:false`, which takes the mmap lock more often than the one that we kept.

| threads waited for | a9b7608: seconds in all; longest | locked |
| --- | --- | --- |
| The agent's own memory, in swap | 22; 0.6 | **never seen** |
| The agent's mmap lock | 17; 1.2 | 16; 0.3 |
| A page that was being migrated | 13; 0.7 | 10; 0.8 |
| Guest RAM, in swap | 55; 1.3 | 57; 2.0 |
| The whole test | 273 | 237 |

A new thread's `mmap` still queues behind `MADV_POPULATE_WRITE`, but no such wait lasted from one sample to the next, so we left it. Neither way round it
is simple. `fallocate` takes the inode's lock, which a VMM can hold. A plain store takes no mmap lock, but on a full tmpfs it raises `SIGBUS`, where a move
should wait for room.

We never saw the 10 s stall ourselves, so we cannot say that swapped heap caused it. We can say that this wait is gone.

## `make paging`

Its two tests are unchanged. They passed once with `retain:false`, in 269 s. Then we ran `make paging` three times at 89b4da7, on 32 shared cores:

| run | load | result |
| --- | --- | --- |
| 1 | 164 at its start | **Failed.** Small pages passed. The other test's emulated machine never finished booting, so no program of ours ran in it. We ended it after ten minutes. |
| 2 | 40 to 65 | Passed, in 127 s. |
| 3 | 29 to 40 | Passed, in 129 s. |

So that is two passes running, and not three. In the hung machine, Linux reported RCU stalls from its first seconds, and that CPU 1 got no timer interrupts.
We could not make it happen again in 53 boots on starved cores, and have not fixed it. Those boots did show that Linux's calibration of its timers
goes wrong there (once it measured 9 ms for 100), which is our guess at the cause.

### After the workers

At 7b74565, beside 500 chaos runs, the first of three runs failed both tests. No page was wrong, and both VMs stayed.

- **A pong was a second late in the pause,** and the source gave up, though the downtime goal was 8 s. The fix of A1 had made that likelier, since only a pong now satisfies a ping.
  The source now bears a silent control connection for as long as the goal allows (c3e9735).
- **The destination was silent for 10 s in precopy.** We could not reproduce that, and have not traced it. Sampling showed that the source's session thread takes almost half an emulated
  core for its pings, at nice -15, and that its TLS dials inherited that priority. They no longer do, but we cannot say that this was the cause.

At c3e9735 it passed three times running, in under two minutes each, at a load of about 10. It has not been repeated beside chaos.
