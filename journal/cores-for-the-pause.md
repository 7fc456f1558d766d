# Cores for the pause

## The problem

Once [moves started ahead](starting-ahead.md), a drain of domains at 100 Gbit/s kept the source's eight cores busy. Its worst pause rose from 61 ms to 116, and its worst lost work from 0.26 s to 0.55.

## How we knew

We timed the four calls of a handover, and read `schedstat` of QEMU's main thread round each. In the worst handover of one drain, in ms:

| | bar and Suspend | save | load | Finish and Resume |
| --- | --- | --- | --- | --- |
| The call took | 32 | 11 | 48 | 51 |
| QEMU ran | 1 | 1 | 4 | 1 |
| QEMU waited for a core | 4 | 2 | 35 | 8 |

The worst were small domains in the first second of copying, and most of their excess was on the destination, whose cores were taking in other moves' pages. libvirtd's waits were not read.
The link's scheduler holds other moves to 90% of the path's rate, and only for 50 ms. That is no limit where the cores are the bottleneck.

## Options

`bench drain --link-gbit 100` on an idle Zen 3, every run. The first two rows ran in turn. No page was wrong.

| | worst pause, ms | middle pause, ms | lost work, s | drain, s |
| --- | --- | --- | --- | --- |
| Before | 122, 115, 51 | 77, 60, 38 | 0.49, 0.22, 0.30 | 5.37, 5.50, 5.62 |
| **Other moves' workers get half of the source's cores** | 55, 58, 62 | 40, 40, 49 | 0.34, 0.29, 0.20 | 5.76, 5.50, 5.32 |
| That, and no chunk is compared | 50 | 40 | 0.35 | 5.72 |

Fewer senders also mean fewer receivers, so one limit spares both hosts. It lasts from the request to pause until the move is over, and for 250 ms at most. [It now ends](worker-pool.md#eight-cores) when the guest runs.
The second row also runs the pause's thread at nice -15, as the destination's calls do. That was not timed by itself; the thread had waited 1 to 3 ms in each of the worst handovers.

The change in lost work is within the scatter. Real memory, 25 Gbit/s and decant's own VMs were not timed with and without the limit.

These were run only on machines that were overloaded, so their figures prove little. The commit "Try ways to spare a pause, and to end the finish sooner" has them all.

| | seen | why not |
| --- | --- | --- |
| Workers and receivers at nice 19 | A worst pause of 59 ms against 122; in another run 239 against 164, in a drain of 13.7 s against 5.8 | Any other load starves the drain, and nice does not count among cgroups. |
| No worker of another move runs | 111 ms against 482; 141 against 164 | It idles the link for every handover. |
| A quarter of the cores, and half while a hot guest converges | 111 against 164 | No gain in lost work showed. |

## Wrong guesses

- **That compared chunks caused the lost work.** In six of these seven runs the hot guest had none compared: the agent had no cores to spare, or in one was told not to.
- **That a busy machine could rank the options.** There the vCPUs wait too, and guests lost 1 to 8 s under every one.
