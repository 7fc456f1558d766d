# Tests that fail by chance

`make test` failed twice by chance, so we ran its tests and scripts again and again on an overloaded machine: 20 cores, at a load of 100 to 300.

## Faults, now mended

- [H1](bug-h1-memory-limit-kills-nfs-writer.md#the-bound-was-not-always-applied) was a real bug, which its test showed in half of its runs.
- [E25](bug-e25-abort-at-exit.md) was one too, and [K49](bug-k49-address-in-a-random-name.md) a fault of the tests.
- Two tests of a revocation in precopy failed in 2 runs of 40. Their copy was meant to take half a minute, but its pages compress, so it could end before the revocation was saved.
  They now copy noise, and assert the same. With the revocation 3 s late, both failed before and both pass now.

A failure's own output was lost in the long log. `make test` now runs all its stages, and ends by repeating the failures.

## What needs a machine that is not overloaded

These failed at a load of 130 or more, none with a wrong page. No limit was changed.

| test | how |
| --- | --- |
| `cgroup_v2_bounds_…`, and its twin for v1 | The guest must fill 144 MiB of swap within 60 s. Watched once, the emulated machine went on steadily at 2 MB/s, and was too late. |
| `paging::`, `swap::`, and five tests `…_on_debians_kernel` | A move in the emulated machine was too slow, or a host there fell silent. We infer that its vCPUs waited for one another. |
| The workload `fault-mtu-on-streams` | Once, its forced postcopy began 4 s late, and ended before the fault. Not traced. |
| The workload `fault-control-alone` | Once, the lab took 1.7 s to make eleven cuts that were due at one moment, and the last two found no stream. |
| `chaos::fifty_runs_keep_every_promise` | Once, at a load of up to 370, nine runs were too slow. In the four whose logs were read the moves went on, at 300 to 440 CPU-s a GiB where that was shown, and no page was wrong. |

The 186 scripts of `make test` passed three times of three at those loads.

## Two failures at 46aa749

- `unlike_domains_are_drained_and_their_hosts_patched`: in the rollout, a move of `uefi2` failed with "the guest's disk I/O did not finish in 10s". See [below](#a-move-that-failed-on-its-disk).
- `unprotected-in-postcopy.sh libvirtd`, which is expected to fail, showed its gap by its second check and not its first: a change got in. Presumably libvirtd was slow to say that the job had gone.
  In that mode either check now gives the stated reason. The script asserts all that it did.
  Of 14 runs side by side, seven showed each. A second reader found the conditions unchanged, but noted that a fault in the agent's takeover would be masked in that mode; the mode with no restart still checks that.

## A move that failed on its disk

The guest stayed, and the rollout finished. The lab's disks are in a tmpfs, so no real disk had stalled.

The test was run 28 more times at a load of 55 to 140, with a watch on each wait for the disks. In ten of those runs each drain was repeated for 120 ms. It passed every time, and the longest wait was 1.3 s.

One cause that fits was found by reading, and is mended: [a standstill of the agent or the machine counted as the disks' time](bug-h14-standstill-blamed-on-the-disks.md).
Nothing shows that this was the cause. A libvirtd or QEMU that did not answer for 10 s would give the same words.

The same test later failed in CI by [a fault of its own](bug-k50-redirect-taken-for-a-failure.md).
