# Older kernels

**The problem.** The agent needed Linux 6.10 on the very host that had yet to be patched. Debian 12 has 6.1, Ubuntu 24.04 has 6.8, and RHEL 9 has a 5.14 with some of each. A patch seldom changes the series, so the destination is as old.

## Tracking without `WP_ASYNC`

| option | verdict |
| --- | --- |
| Soft-dirty bits | Right in 10 trials of a prototype on 5.10. But reading and clearing them are two steps, so only one pass and then postcopy is sound. By the sources, not for shared memory, in which domains arrive. |
| KVM's dirty log | By the sources, it misses the writes of QEMU and of vhost. |
| Hashes alone | Sound, but all RAM is hashed after the pause: some 27 core-seconds for 256 GB. It always needs postcopy. |
| **Synchronous write-protection** | Chosen. The rounds, the policy and the wire stay as they are. |

The thread that answers a write fault only lifts the protection, and records nothing. The dirty bits stay in the page tables, where a scan reads them from `/proc/PID/pagemap`.

We expected that a guard which releases a frozen agent's guest would have to spoil the move, lest the thawed agent trust its dirty log. It need not. A page is clean only while it is protected, so whoever lifts a protection has marked that page dirty.
There is no flag to check in time, and the move completes. [One case stays open](bug-k53-writes-wait-without-a-guard.md).

## Traps

- A scan and its protecting are two steps, so it may protect only what it found. The deliberate bug `ProtectedBeyondScan` does more.
- Untouched anonymous pages cannot be protected. A read first maps the page of zeros there, and an empty entry counts as dirty.
- Without `cachestat`, `lseek` [calls a migrating page a hole](trusting-the-kernel.md). So a hole is believed only once it has been read.
- Before 6.4 one call protects only one area of the process's map.
- QEMU's small blocks would be protected before the move has a guard. They are read whole in the pause instead.
- `PAGEMAP_SCAN` could miss a write until 6.9, and no probe can bring that about. It is trusted only beside a feature of 6.10. That passes up Ubuntu's backport of the fix, and needs no table of releases.
- A write through `/proc/PID/mem` cannot wait, and fails on a protected page. Only a debugger makes one. So do the three tests in `engine/tests/engine/regions/source.rs`, which therefore cannot run by this method.

## What it costs

From the prototype, on Linux 7.3: a guest of 2 GiB that writes 500 MB/s, at 10 Gbit/s, on a busy machine. Medians of three.

| | drain | lost work | a first write |
| --- | --- | --- | --- |
| `WP_ASYNC` | 2.06 s | 0.04 s | 1.1 µs |
| Synchronous | 1.89 s | 0.45 s | 14 to 34 µs |

One thread answers all of a guest's faults, a page at a time, which bounds its first writes at a few hundred MB/s. Lifting 64 KiB at once would raise that, and send more. It was not tried.

## What was run

The two tests of `make paging`, on each series that Debian 12 and later have. The machine had 32 cores and a load of 30 to 135. No run showed a wrong page.

| Linux | huge pages | small pages |
| --- | --- | --- |
| 6.1 | Passed | Its first move timed out, and the guest stayed. Passed at a lower load. |
| 6.12 | Passed, by the methods of 6.8 | Passed |
| 7.2 | Passed | Failed: its second move was refused, since the VM had not settled. |
| 7.3 | Failed: its first move had not ended after 400 s. | Failed: its seventh move timed out, and the guest stayed. |

Later runs, with a third test for [compared chunks](compared-chunks.md), show that the load is enough to explain that. The share is of the time in which the emulated CPUs could have run, by `schedstat`.

| Linux | machine | result |
| --- | --- | --- |
| 7.2 | Load 100; they ran for 19% | All three failed in their first move: the other host was silent for 10 s. The guest stayed, with every page right. |
| 6.12 | Load 55; they ran for 58% | All three passed, in 245 to 257 s. |
| 7.2 | Only seven such tests and a build | All three passed, in 154 to 213 s. |
| 7.3 | The same | All three passed, in 207 to 320 s. |

On 6.1 the engine's 15 tests of the nested machine passed too, with hugetlbfs, balloons and poisoned pages.
Debian has no 6.8. No kernel that must be refused was run.
