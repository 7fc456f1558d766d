# Why a drain of real memory is slower than in 0.3.0

**The problem.** On eight cores, `bench drain --contents real` took 8.5 s against 4f8810de's 7.9, and nobody knew why. **The cause is now known, a small part of it is gone, and most of it stays.**

All runs are on idle Zen 3 machines, and no page was wrong. Each series had its own machine. One build's runs scatter by 0.4 s, which is more than any change below gains.
The branches `trial-drain-switches` and `trial-drain-slices` have the tries behind switches.

## The account

The source's CPU-seconds, by `perf` at 199 Hz, from the first frame to the last. Its cores were 85 to 90% busy meanwhile, so each of these seconds is 0.14 s of the drain.

| | 4f8810de | before this work | the same, with no chunk compared |
| --- | --- | --- | --- |
| Packets, interrupts, the qdisc, TCP and the socket's copy | 19.4 | 21.1 | 21.2 |
| WideLZ | 10.3 | 9.0 | 8.5 |
| Zstandard | 0.3 | **1.2** | 0.8 |
| Pin and read the guests' RAM | 4.6 | **7.1** | 5.6 |
| Hash | 1.3 | **2.5** | 1.4 |
| Encrypt | 3.2 | 3.3 | 3.3 |
| All else | 9.0 | 10.9 | 10.9 |
| In all | 48.1 | 55.1 | 51.7 |
| The drain, s; GB sent | 7.75; 17.5 | 8.68; 18.8 | 8.25; 18.4 |
| The hot guest's lost work, s | 0.69 | 0.42 | 0.75 |

**Half of the gap is the price of [comparing the hot guest's chunks](cost-of-precopy.md),** which 4f8810de does only with cores to spare. Each comparison reads and hashes 2 GiB, and leaves the link 40% empty for 0.2 s. There are two or three.
They spare that guest 0.2 s of work, and the one of 40 GiB 0.9 s. So they stay: a drain may not gain time from its guests' work.

A seventh is Zstandard. The rest is spread thin: more bytes on the wire, and 0.7 s more in the runners. We did not trace that.

## What each change gains

| change | the source's CPU-s | the drain |
| --- | --- | --- |
| The sampler reads 16 pages in one system call, in place of one | Its thread: 1.9 to 2.0 before, 1.2 after | Not timed alone |
| A level above Medium also needs the latest reading of the backlog. The average remembers a handover's queue for 64 frames | Zstandard: 1.2 to 1.3 before, under 0.1 and 0.4 after | None shown: 8.39 and 8.43 s with it, 8.10 without |
| Where the workers use up the cores, the first round is hashed only if one page in 8 will be a delta, in place of one in 50 | Hashing: 2.5 with 4.7 GB compared before, 2.1 with 7.3 GB after | Not timed alone |

Together they save about 2.5 CPU-s of 55. The drain took 8.42, 8.68 and 8.69 s before, beside 4f8810de's 7.46 and 7.75. It now takes 7.90, 8.10 and 8.76, beside 7.20, 7.48 and 7.60.
**So it was 14% slower in the middle, and is 8% slower.** With three runs of each, on two machines, that gain is not established.

Those figures leave out one run of each build, of 9.21 and 9.39 s, in which **a domain was moved twice.** That cost 3 to 4 GB. It happened in one of 0.4.0's 60 drains of twelve, and in two of 4f8810de's 14. The logs were not kept, so the cause is open.

## What did not pay

| tried | drain, s | against | |
| --- | --- | --- | --- |
| Six streams, in place of 16 | 8.55, 8.67 | 8.42 to 8.69 | At 100 Gbit/s 6.92 against 6.53 |
| Every frame at Low; at Medium | 8.34; 10.28 | The same | Low sends 2 GB less, for 4 CPU-s more in the codec |
| Twelve workers, and no handover holds them back | 7.98 | The same | The longest pause was 115 ms, against 57 to 72 |
| More workers than cores, while any core idles | 8.00 | 7.99 | They took 2.4 CPU-s more |
| Compressed frames of 1 MiB | 7.85 | 8.00 | The longest pause was 93 ms against 64, and it needs a feature on the wire |
| No two workers share a stream | 8.28; in another series 8.39, 8.43 | 8.42 to 8.69; 8.32 | |
| No handover halves the cores | 8.22 | 8.39, 8.43 | The middle pause was 61 ms, against 46 and 50 |
| Workers and receivers ask for slices of 20 ms, so that libvirt and QEMU take a core on waking | 8.38, 8.47 | The same | The middle pause stayed at 46 and 47 ms, and the longest were 122 and 55 |
| Those two together | 8.01, 8.49, 8.69 | The same | The middle pause was 54, 65 and 52 ms, and the longest 140 |

The second series had 13 more runs, of 8.19 to 12.37 s with real memory, while the machine's own host was busy. They are left out.

**Wrong guesses.**

- That the pool leaves a core idle for want of workers. With twelve of them a core still idled.
- That a frame's fixed cost is 120 us, as an older trial of short frames implied. Halving their number saved 1.5 CPU-s at most, not 3.6.
- That a source has a rate for its path, so that the rule of hashing could ask for one. With that condition the rule saved nothing.
- That the fastest level both hosts have could wait for a backlog too. With Zstandard alone, the first frame then went raw, and two tests caught that.

Sending during Prepare, and saying "drained" before Confirm, were **not tried.** Each changes the handover's machines, for a fixed 0.45 and 0.2 s a drain.

## What bounds each bar

No page flows for the first 0.5 to 0.6 s, nor for the last 0.33 s. Those *ends* are 0.11 of a ratio at 25 Gbit/s, and 0.44 at 100.

| drain | now | bar | roofline |
| --- | --- | --- | --- |
| Random | 1.23 | 1.12 | 26.7 GB take 8.55 s, which is 1.05. With the ends it is 1.16. The link idles 0.55 s more, in twelve handovers and the hot guest's last rounds. |
| Real, eight cores | 0.99 | 0.65 | 51 CPU-s on eight cores that never idle are 0.78, and 0.89 with the ends. The bar leaves 35 CPU-s, and the network and the cipher alone take 24. |
| Mixed, 16 cores | 0.78 | | 7.7 GB at half the rate are 0.61, and 0.72 with the ends. |
| 100 Gbit/s | 2.97 | 1.8 | 36 CPU-s are 2.2, and 2.65 with the ends. [A bare copy](a-drain-at-100-gbit.md#the-roofline) with those ends is 1.97. |
| 40 GiB, random | 1.24; 0.48 s lost | 1.12; 0.2 | 48.4 GB are 1.13, and 1.20 with its ends. [The least that converges](cost-of-precopy.md#the-bars) is 1.17. |
| 40 GiB, real | 0.77; 0.84 s lost | 0.6; 0.2 | 72 CPU-s are 0.65, and 0.72 with its ends. |
| Sixty small domains | 3.36, not timed again | 1.3 | [The destinations' 70 CPU-s](a-domains-fixed-costs.md#a-scan-after-each-move), half of it libvirt's and QEMU's. |
| Postcopy at 256 GiB | 0.34 s, not timed again | 0.15 | [Its own entry](full-size.md). |

## What to try next

- Keep the logs of a drain that moves a domain twice.
- Begin the finish a round sooner where a third comparison would follow. That round took 0.15 s, and left 60% of the pages still to send.
- Order the first big domain earlier. In about a third of the timelines the link idled for 0.1 to 0.3 s while it was prepared.
