# Where a drain's time goes at 100 Gbit/s

Twelve domains of random memory leave a host that has eight cores for the work. The link needs 2.03 s, and the aim was 1.8 times that, on 2.0 CPU-s a GiB. **Neither is met.**
Unless it is marked, every figure is from an idle Zen 3 under Linux 6.18, and every page was right.

## The roofline

`decant-lab bench copy` sends memory through decant's own TLS connections, and does nothing else. With eight cores at each end, 16 GiB took 2.15 s: 64 Gbit/s, on 1.88 CPU-s a GiB.
So on this machine the cores are the limit, and the link is not.

| | time, s | ratio |
| --- | --- | --- |
| The link | 2.03 | 1 |
| The drain's 23.7 GiB at the bare copy's speed | 3.2 | 1.57 |
| The same, with the 0.8 s of a domain's set-up and end in which no page flows | 4.0 | 1.97 |
| The 36 CPU-s that the source used, on eight cores that never idle | 4.55 | 2.24 |
| Measured, at d0e448f2 | 6.42, 6.42 | 3.14, 3.16 |

The aim therefore needs a page to cost what it costs the bare copy, and half of the fixed time to go too.

## The passes over each byte

CPU-ms a GiB in that drain, by `perf`. The lab's link is a veth, so each side's cores also do the work of a network card.

| source | | destination | |
| --- | --- | --- | --- |
| Softirqs | 389 | Softirqs | 424 |
| TCP and the qdisc | 160 | Copy out of the socket | 128 |
| Pin the guest's RAM, and copy it | 204 | Decrypt | 184 |
| Hash | 60 | `ring` moves the plaintext over the record's header | 137 |
| Encrypt | 203 | Zero the new RAM | 116 |
| Copy into the socket | 218 | Store | 87 |
| Track writes | 43 | | |
| The rest | 221 | The rest | 240 |
| In all | 1,498 | In all | 1,316 |

That is four passes on the source, and five on the destination. Half of the source's time is the kernel's network stack, which only kernel TLS on a card, or sending with no copy, would shorten. A veth offers neither.

## Why the source's cores idle

- No page flows until libvirt has prepared the first domain, or after the last pause.
- Each handover halved the cores of the other moves, twelve times for about 0.15 s.
- In the first two seconds the scheduler's trials let moves start only one by one.

## What each change gains

**Decryption in place.** A record's body is now read to where its plaintext belongs, so nothing moves it afterwards. The destination's profile fell from 1,316 to 1,174 ms a GiB: the move went from 137 to 7, but the copy out of the socket rose from 128 to 194.
The bare copy took 2.15 s with it and 2.40 s without, at the same CPU time, in one run each. A quiet domain of 16 GiB took 3.22 s with it and 3.14 s without: the source is the limit there.

[Kept streams](kept-streams.md#the-gain) help small VMs, and do not show in this drain.

## Against the last release

Commit 9c906960 against 4f8810de, in turn. A star marks a run in which the machine's own host was contended: its CPUs waited for over 100 s in all, and otherwise for under 2 s.

| | | time, s | longest pause, ms | lost work, s | CPU-s a GiB |
| --- | --- | --- | --- | --- | --- |
| Twelve domains, 100 Gbit/s | 9c906960 | 8.27\*, 6.57, 6.50 | 117\*, 73, 64 | 0.92\*, 0.59, 0.50 | 3.17\*, 2.94, 2.94 |
| | 4f8810de | 11.25\*, 12.87\*, 5.72 | 284\*, 222\*, 61 | 0.93\*, 1.72\*, 0.61 | 3.71\*, 3.99\*, 2.71 |
| Twelve domains, 25 Gbit/s | 9c906960 | 9.96 | 73 | 0.42 | 2.69 |
| | 4f8810de | 9.94 | 58 | 0.48 | 2.77 |
| One quiet domain of 40 GiB, 100 Gbit/s | 9c906960 | 6.43 | 24 | 0.03 | 1.95 |
| | 4f8810de | 5.80\* | 26\* | 0.03\* | 1.80\* |
| | the bare copy | 4.65 | | | 1.63 |
| `many-small` | 9c906960 | 3.80\*, 3.07, 2.72 | 28\*, 14, 11 | | 3.49\*, 3.30, 3.11 |
| | 4f8810de | 3.93\*, 6.09\*, 3.16 | 20\*, 30\*, 14 | | 3.95\*, 4.73\*, 3.63 |

**At 100 Gbit/s the new code seems 11 to 15% slower,** though that rests on one run of the old in each case. The cause is not known. The shared pool of workers and decryption in place both changed that path, and should be timed apart.

A later series, with four builds in turn, did not bear that out. One more run of 4f8810de, the first on its machine, gave no result within 90 s.

| build | time, s | CPU-s a GiB | lost work, s |
| --- | --- | --- | --- |
| 4f8810de | 6.36, 6.32 | 2.91, 2.87 | 0.87, 0.86 |
| d0e448f2 | 6.18, 5.90, 6.20 | 2.73, 2.85, 2.92 | 0.47, 0.55, 0.41 |
| effc2ee4, with the pool of workers and the source's machine | 6.36, 6.26, 6.54 | 2.89, 2.86, 2.98 | 0.52, 0.21, 0.33 |
| 00a26c72, with the ledger, kept streams and decryption in place | 6.10, 6.34, 6.49 | 2.74, 2.85, 3.00 | 0.26, 0.48, 0.55 |

So effc2ee4 takes about 4% longer than d0e448f2, and was behind in each turn. We suspect the pool. The later changes together gain nothing that shows.

- The quiet domain takes 1.38 times as long as the bare copy, and the aim was 1.15. The 0.8 s of set-up and end alone would make that 1.17.
- At 25 Gbit/s the ratio is 1.22, and the aim was 1.12. Those 0.8 s and the 26.8 GB that are sent allow 1.15.
- `many-small` has ratios of 1.53 and 1.72, and the aim was 1.3. That allows the source 1,780 CPU-ms a GiB on cores that never idle, and it uses about 2,000.

## What failed

Two more changes were tried: an early end to a trial that the sender's cores bound, and longer frames. Every run is shown, and the noise between them is larger than any of the changes.

| | time, s | CPU-s a GiB | lost work, s |
| --- | --- | --- | --- |
| With none of the changes | 7.25 | 3.04 | 0.55 |
| With all | 7.66, 6.17 | 2.80 in the second | 0.99, 1.13 |
| Without the early end | 6.14 | 2.72 | 0.53 |
| Without longer frames | 6.02 | 2.70 | 0.85 |

The early end had the biggest VM ordered 0.9 s sooner. But the drain was no shorter, and guests lost more work, so both were undone.

These were tried in a small C program, over loopback and with no cipher. The figures are CPU-ms a GiB.

- **`vmsplice` in place of `write`.** Sending fell from 240 to 191. But reading the RAM rose from 100 to about 145, and receiving from 130 to 160.
- **Frames of 256 KiB, to stay in the cache.** Sending rose to 330.
- **Buffers in huge pages, and one flat buffer in place of many records.** No change.
- **Aligning buffers.** `rep movsb` is 17 times slower on Zen 3 if the destination lies 1 to 31 bytes after the source, modulo 4,096. Our buffers seldom do.
