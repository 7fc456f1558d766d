# Past results

The results page as it stood at 39a7c91, with every run of every commit that was timed. One condition is wrong below: `real-host` gives its source eight cores, and only its destinations four.

Everything here is from **one machine** at a time, with hosts as network namespaces. [results-multi-host.md](#past-results) has separate machines.
The first release's two machines were otherwise idle virtual ones with 32 vCPUs and 125 GiB, whose hosts have other tenants: a Xeon with VAES and Linux 7.3, and an older EPYC with Linux 6.18.

## At the end of 0.4.0

Twelve domains on an idle Zen 3, with *decant* as 0.4.0.

| memory and link | mover | time, s | ratio | pause, ms | lost work, s |
| --- | --- | --- | --- | --- | --- |
| Random, 25 Gbit/s | decant | 10.01, 10.01, 10.23 | 1.23, 1.23, 1.26 | 68, 59, 79 | 0.55, 0.72, 0.43 |
| | 0.3.0 | 9.91, 10.02, 10.25 | 1.22, 1.23, 1.27 | 61, 69, 57 | 0.45, 0.57, 0.37 |
| | virsh | 12.04, 13.74, 13.79 | 1.48, 1.69, 1.70 | 356, 370, 358 | 1.08, 1.70, 0.99 |
| Random, 100 Gbit/s | decant | 5.61, 6.05, 6.06 | 2.76, 2.97, 2.99 | 72, 71, 60 | 0.50, 0.31, 0.33 |
| | 0.3.0 | 5.65, 5.67, 6.28† | 2.79, 2.79, 3.08 | 107, 100, 59 | 0.39, 0.28, 0.47 |
| | virsh | 13.07, 13.27, 14.40 | 6.44, 6.51, 7.07 | 319, 323, 370 | 1.41, 1.20, 2.16 |
| Real, 25 Gbit/s | decant | 7.90, 8.10, 8.76‡, 9.21† | 0.97, 0.99, 1.07, 1.13 | 68, 56, 70, 67 | 0.45, 0.40, 0.44, 0.32 |
| | 0.3.0 | 7.20, 7.48, 7.60, 9.39† | 0.89, 0.92, 0.93, 1.16 | 61, 63, 64, 64 | 0.60, 0.61, 0.75, 0.53 |
| | virsh | 12.73, 13.07, 13.85 | 1.56, 1.61, 1.70 | 338, 357, 338 | 1.28, 1.85, 1.54 |

† One domain's move was started twice. The cause is not known. ‡ Under a profiler.

**With real memory decant is about a tenth slower than 0.3.0, and its busiest guest loses a third less work.** It spends CPU time to spare that guest, and eight cores have none left over.
At 100 Gbit/s its middle run is 7% slower, and the ranges overlap. The middle guest pauses for 46 to 56 ms, against 221 to 306 under virsh. [The journal](a-drain-of-real-memory.md) has the profile and the rooflines.

## During 0.4.0

Twelve domains, on an idle Zen 3, before [the last work on real memory](a-drain-of-real-memory.md). virsh's rows are medians of three from an earlier day.

| memory and link | mover | time, s | ratio | pause, ms | lost work, s |
| --- | --- | --- | --- | --- | --- |
| Random, 25 Gbit/s | decant | 9.96 | 1.22 | 73 | 0.42 |
| | 0.3.0 | 9.94 | 1.22 | 58 | 0.48 |
| | virsh | 13.98 | 1.73 | 289 | 0.89 |
| Random, 100 Gbit/s | decant | 6.10, 6.34, 6.49 | 2.98, 3.13, 3.20 | 82, 55, 99 | 0.26, 0.48, 0.55 |
| | 0.3.0 | 6.32, 6.36 | 3.10, 3.12 | 70, 60 | 0.86, 0.87 |
| | virsh | 13.58 | 6.69 | 338 | 1.51 |
| Real, 25 Gbit/s | decant | 8.30, 8.49, 8.56, 8.63 | 1.02, 1.04, 1.06, 1.06 | 67, 59, 80, 88 | 0.77, 0.49, 0.75, 0.75 |
| | 0.3.0 | 7.48, 7.79, 8.06, 9.08 | 0.92, 0.96, 0.99, 1.12 | 58, 74, 63, 60 | 0.68, 1.46, 0.65, 0.71 |
| | virsh | 15.89 | 1.95 | 348 | 1.60 |

**With real memory decant is 8% slower than 0.3.0.** The cause has not been found. At 100 Gbit/s the two are level; [the journal](a-drain-at-100-gbit.md) has earlier runs, in which 0.3.0 was ahead.
The runs with real memory had trace logs on, and are from before the last change to the switchover.

### One big domain

`bench drain --workload FILE --destinations 1`, with a guest of 40 GiB. [The journal](cost-of-precopy.md) says what bounds the first two rows.

| guest | time, s | ratio | pause, ms | lost work, s |
| --- | --- | --- | --- | --- |
| Random memory; it rewrites 2 GB/s in a fifth of it | 17.38 | 1.27 | 34 | 0.67 |
| The same with 54 GiB, two copies of which nearly fill the machine † | 23.35 | 1.26 | 34 | 0.91 |
| 40 GiB of real memory † | 11.58 | 0.84 | 32 | 0.91 |
| Quiet, at 100 Gbit/s † | 8.01; a bare TLS copy took 5.37 | 2.33 | 38 | 0.03 |

† With [a change to the last rounds](full-size.md#what-did-not-pay) that gained nothing, and was dropped.

### Older figures

**These are of older commits, and have not been timed again.** They are medians of five runs, on a machine like the one above.

| workload | ratio | pause, ms | lost work, s | CPU-s a GiB | commit |
| --- | --- | --- | --- | --- | --- |
| `host-uneven` | 1.132 (1.175) | 6.2 (7.4) | 0.05 (0.15) | 3.37 (3.67) | 2c42afb |
| `quiet`: 8 GiB, lightly used | 1.037 (1.038) | | | 2.59 (2.85) | 2c42afb |
| `hot`: 8 GiB, writing 2 GB/s | 1.187 (1.190) | 3.8 (4.3) | 0.05 (0.10) | 3.11 (3.21) | 2c42afb |
| `hot-32g` | 1.180 (1.183) | | 0.11 (0.16) | 3.12 (3.26) | 2c42afb |
| `oltp`: small writes that dirty 2.4 GB/s | 1.152 (1.161) | | 0.02 (0.03) | 3.38 (3.42) | 2c42afb |
| `oltp-4-cores` | 1.352 (1.493) | | 0.06 (0.07) | 3.10 (3.46) | 2c42afb |
| `heap` | 1.136 (1.140) | | 0.03 (0.08) | | 6c82805 |
| `far` | 1.102 (1.103) | | 0 | | 6c82805 |
| `overrun`: writes faster than its link | 1.067 (1.071) | | 1.26 (1.30) | | 6c82805 |

| workload | figure | | commit |
| --- | --- | --- | --- |
| `fault-storm`: a long postcopy on a full link | fault p99, us | 895 (1,279) | 2c42afb |
| `jitter` | link use; fault p99, ms | 0.976 (0.954); 16.4 (17.9) | 2c42afb |
| `zeros` | link use | 0.984 (0.954) | 6c82805 |
| `cancel-32g` | lost work, s; stall, ms | 0.012 (0.015); 5.0 (7.8) | 6c82805 |
| `hot-32g-never`: postcopy forbidden | pause, ms; worst second | 32.2 (33.5); 0.95 (0.94) | 6c82805 |
| `overrun-never` | pause, ms; worst second | 27.7 (30.0); 0.47 (0.46) | 6c82805 |

## Between 39a7c91 and 0.2.0

`make bench-stream` at a38880b9, at a load of 80 to 100, in seconds: decant by QEMU's stream took 14.5 under QEMU 10.0 and 4.7 under 11.1; virsh with TLS 24.2 and 14.2; and in the clear 4.6 and 4.2.

## What the fixes since 1d217ea cost

Commit 72bce5c in turn with 1d217ea, on a 32-core EPYC that ran nothing else; three runs each, all listed. The first run of each was disturbed by the machine's other tenants,
and there 1d217ea's `host` was stopped after 60 s. So these show no more than a trend: the drain is 1 to 2% slower, and a domain's pause about 10 ms longer. Each bug's file in [the journal](README.md#bugs) has its other costs.

| | 1d217ea | 72bce5c |
| --- | --- | --- |
| `workloads/host.toml`: ratio | none, 1.098, 1.088 | 1.167, 1.111, 1.105 |
| its longest pause, ms | none, 9.2, 6.0 | 9.6, 9.2, 11.3 |
| its lost work, s | none, 0.18, 0.09 | 0.17, 0.13, 0.24 |
| The hot domain of the next section: time, s | 4.89, 3.98, 4.00 | 4.07, 4.10, 3.91 |
| its pause, ms | 46.0, 38.3, 37.7 | 41.7, 48.0, 58.2 |

That domain has no disk, so the flush in the pause is not in these figures. The fallback's pause was not timed, and the comparison with virsh below was not repeated.

After the later fixes, `workloads/host.toml` was timed again in the same way, at 7819d31. Its ratio was 1.093, 1.094 and 1.099, against 1d217ea's 1.093, 1.091 and 1.100; its longest pause 9.7, 4.6 and 18.4 ms, against 9.9, 5.9 and 9.4.
A first run of each is left out, in which 1d217ea's was stopped after 90 s.

**At f2d2ae2,** both were timed in turn once more, with a first run of each left out. The drain is no slower. The domain's move takes about 0.1 s longer, and its pause about 9 ms.

| | 1d217ea | f2d2ae2 |
| --- | --- | --- |
| `workloads/host.toml`: ratio | 1.097, 1.095, 1.095 | 1.099, 1.096, 1.084 |
| The hot domain: time, s | 3.85, 3.93, 3.85 | 3.96, 3.95, 3.97 |
| its pause, ms | 36.9, 35.2, 35.1 | 44.4, 45.6, 43.8 |
| its lost work, s | 0.30, 0.28, 0.18 | 0.41, 0.36, 0.28 |

**At ad187e4,** both were timed again in the same way. The drain's ratios overlap. By the medians, the domain's move takes 0.17 s longer, and its pause 11 ms. No page was wrong.
A first run of each is left out: in it 1d217ea's drain was stopped after 65 s, and both domains paused for 34 ms. Later commits were not timed.

| | 1d217ea | ad187e4 |
| --- | --- | --- |
| `workloads/host.toml`: ratio | 1.101, 1.117, 1.096 | 1.107, 1.106, 1.116 |
| its longest pause, ms | 7.1, 9.9, 5.3 | 6.8, 5.3, 4.8 |
| The hot domain: time, s | 3.82, 3.82, 3.87 | 3.99, 3.96, 4.03 |
| its pause, ms | 32.4, 30.1, 34.6 | 44.3, 43.3, 43.0 |
| its lost work, s | 0.31, 0.25, 0.32 | 0.33, 0.29, 0.30 |

**An older regression.** A database that writes checkpoints (`workloads/large/database-with-checkpoints.toml`) loses 0.35 to 1.25 s of work at 1d217ea, against 0.07 to 0.13 s at a9b7608:
six runs each, in turn. The cause is not traced, and nothing was done about it.

## A libvirt domain, against virsh

Commit 6c82805, on a quiet 32-core machine (a Zen 3 EPYC, Linux 6.18). The hot KVM guest of [`make bench`](../docs/bench.md) is a domain of 8 GiB, with no disk or network card, on a link of 25 Gbit/s:
`make bench BENCH='--only domain --mover "decant, TLS" --mover virsh --repeats 5'`. decant has TLS, and `virsh migrate --live --parallel` plain TCP.
The movers ran in turn. Medians of five, with the worst run in brackets. Every run converged, no page was wrong, and none is left out.

| mover | time, s | pause, ms | stall, ms | lost work, s | wire GB | CPU-s a GiB |
| --- | --- | --- | --- | --- | --- | --- |
| decant | **3.90** (3.93) | **33.9** (38.4) | 7.9 (10.2) | 0.29 (0.34) | **9.40** | 3.43 |
| virsh, limit of 300 ms | 4.57 (4.64) | 308 (322) | **7.6** (10.9) | 0.32 (0.46) | 11.11 | **2.60** |
| virsh, limit of 30 ms | 4.91 (5.14) | 46.2 (48.0) | 9.1 (9.6) | **0.06** (0.07) | 12.36 | 2.83 |

| mover | all five times, s | pauses, ms | lost work, s |
| --- | --- | --- | --- |
| decant | 3.90 3.82 3.91 3.89 3.93 | 33.9 31.2 31.4 38.4 34.2 | 0.29 0.27 0.34 0.26 0.30 |
| virsh, limit of 300 ms | 4.57 4.48 4.56 4.64 4.63 | 308 301 319 322 307 | 0.32 0.30 0.32 0.37 0.46 |
| virsh, limit of 30 ms | 4.87 4.91 4.88 5.04 5.14 | 48.0 42.3 43.6 46.2 47.7 | 0.06 0.07 0.06 0.05 0.06 |

| bar | |
| --- | --- |
| decant is ahead of virsh in time | met: by 15%, and in every run |
| Its pause is at most 10 ms longer than virsh's best | met: 12 ms shorter. No limit under 30 ms was tried. |

decant's guest loses nearly five times as much work as under virsh with the tight limit, and decant takes more CPU than virsh without TLS.

## Bars that were met before

The same commit and machine, with TLS and default goals. The workloads ran in turn, each run with a fresh seed. All 35 runs were `ok`, with every page checked and
none wrong, and none is left out. A bar is for the median, but here every single run meets it too: `overrun`'s worst loss by only 1 ms.

| workload | figure | median of five (worst) | bar | | all five runs |
| --- | --- | --- | --- | --- | --- |
| heap | wire ratio | 1.136 (1.140) | 1.28 | met | 1.133 1.140 1.134 1.139 1.136 |
| | lost work, s | 0.032 (0.075) | 0.1 | met | 0.061 0.032 0.027 0.032 0.075 |
| far | wire ratio | 1.102 (1.103) | 1.22 | met | 1.103 1.102 1.102 1.102 1.103 |
| | lost work, s | 0 (0.0001) | 0.1 | met | 0 0 0 0 0.0001 |
| overrun | wire ratio | 1.067 (1.071) | 1.10 | met | 1.067 1.066 1.063 1.071 1.071 |
| | lost work, s | 1.263 (1.299) | 1.3 | met | 1.255 1.263 1.250 1.299 1.282 |
| zeros | link use | 0.984 (0.954) | at least 0.90 | met | 0.986 0.986 0.984 0.954 0.965 |
| cancel-32g | lost work, s | 0.012 (0.015) | 0.05 | met | 0.010 0.007 0.012 0.015 0.012 |
| | stall, ms | 5.0 (7.8) | 20 | met | 4.8 4.9 5.0 6.0 7.8 |
| hot-32g-never | pause, ms | 32.2 (33.5) | 50 | met | 32.5 32.2 30.5 31.0 33.5 |
| | worst second | 0.95 (0.94) | at least 0.9 | met | 0.94 0.98 0.95 0.95 0.94 |
| overrun-never | pause, ms | 27.7 (30.0) | 50 | met | 30.0 21.6 24.6 27.7 28.5 |
| | worst second | 0.47 (0.46) | at least 0.25 | met | 0.48 0.47 0.46 0.46 0.47 |

## On real memory

Commit a4540c5, on a quiet 32-core machine (a Zen 3 EPYC, Linux 6.18), with TLS, default parameters, four cores for each agent, and guests that hold [real memory](../docs/corpus.md).
The rows ran in turn, with a fresh seed for each round. Every run was `ok`, with no wrong page, and none is left out. The worst run is in brackets.

| workload | figure | median of five | bar | | all five runs |
| --- | --- | --- | --- | --- | --- |
| real-host | wire ratio | 0.813 (0.968) | 0.70 | **MISSED** | 0.813 0.968 0.777 0.817 0.808 |
| | lost work, s | 0.104 (0.435) | 0.1 | **MISSED** | 0.150 0.435 0.104 0.085 0.062 |
| real-25g | wire ratio | 0.977 (1.142) | 0.85 | **MISSED** | 1.142 0.977 0.957 0.904 1.011 |
| real-10g | wire ratio | 0.598 (0.619) | 0.55 | **MISSED** | 0.598 0.619 0.619 0.588 0.582 |

The source's cores are the limit in all three; [the journal](compression.md#why-the-bars-are-missed) says where their time goes. In real-host's worst round this virtual machine
waited over ten times as long for its host's CPUs as in most others. Its largest agent took 258 MiB (311), against 192 in one run without compression.

**Compression off must never be over 3% quicker.** That is met by every median, but **not by real-25g's first pair of runs**, where off was 8% quicker. With compression off no ratio
can be under 1, so most of those rows were run once or not at all. A cap is the agents' `bandwidth`, and the ratio is then to the cap.

| workload | cap, Gbit/s | on | runs | off (`--no-compression`) | runs |
| --- | --- | --- | --- | --- | --- |
| real-host | | 0.813 (0.968) | 5 | 1.090, with 0.36 s of work lost | 1 |
| real-25g | | 0.977 (1.142) | 5 | 1.055 (1.077) | 5 |
| real-10g | | 0.598 (0.619) | 5 | 1.019 | 1 |
| real-host | 20 | 0.707 (0.715) | 3 | | 0 |
| real-25g | 20 | 0.757 (0.898) | 5 | 1.024 | 1 |
| real-10g | 8 | 0.482 (0.504) | 3 | | 0 |

**Pages that do not compress** must be no slower, and cost at most 5% more CPU, than before. Medians of five, of the commit that brought the new compression and of its parent:

| workload | figure | 6160831 | b437184 | |
| --- | --- | --- | --- | --- |
| host | wire ratio | 1.097 (1.113) | 1.099 (1.105) | met, within the runs' spread |
| | CPU-s a GiB | 3.37 (3.57) | 3.32 (3.49) | met |
| quiet | wire ratio | 1.040 (1.042) | 1.038 (1.045) | met |
| | CPU-s a GiB | 2.72 (2.78) | 2.62 (2.68) | met |

**Against QEMU's multifd with zstd** (`make bench BENCH='--only "real, 25"'`): a quiet KVM guest of 8 GiB that holds PostgreSQL's memory, at 25 Gbit/s, with TLS and four cores a host for either mover.
Medians of **three**. decant is quicker, which meets the bar; QEMU sends about half as many bytes, and its downtime is shorter. The rows at 10 Gbit/s, and QEMU without compression, were not run.

| mover | time, s | downtime, ms | wire GB | CPU-s a GiB | wrong pages |
| --- | --- | --- | --- | --- | --- |
| decant | **2.86** (3.07) | 17.7 (17.8) | 5.62 | **2.59** | 0 |
| QEMU zstd, 4 channels | 9.37 (10.09) | **9.4** (10.2) | **2.93** | 6.43 | 0 |
| QEMU zstd, 16 channels | 8.75 (9.49) | 16.9 (18.0) | **2.93** | 6.13 | 0 |

## Since the first release

Commit 2c42afb against a9b7608, on a quiet 32-core machine (an EPYC with VAES and Linux 6.18), with TLS and default goals. Later commits are not measured here.
The two builds ran in turn under 2c42afb's lab and workloads, through [`scripts/compare`](../docs/lab.md#old-against-new), each run with a fresh seed.
All 136 runs were `ok`, with no wrong page, and none is left out. The sections after this one are the first release's.

Medians of five, with the worst run in brackets. A bar is for the median unless it says otherwise. A figure of a VM is that of the run's worst VM.

| workload | figure | a9b7608 | 2c42afb | bar | |
| --- | --- | --- | --- | --- | --- |
| host | wire ratio | 1.190 (1.946) | 1.094 (1.099) | 1.13 | met |
| | lost work, s | 0.267 (0.318) | 0.053 (0.119) | 0.1, in the worst run too | median met; worst run **MISSED** |
| | pause, ms | 4.9 (14.3) | 5.3 (6.7) | 10 | met |
| | CPU-s a GiB | 4.86 (7.17) | 3.22 (3.30) | 0.6 of a9b7608's | **MISSED**: 0.66 |
| host-uneven | wire ratio | 1.257 (1.299) | 1.132 (1.175) | 1.22 | met |
| | lost work, s | 0.419 (1.414) | 0.045 (0.148) | 0.1, in the worst run too | median met; worst run **MISSED** |
| | pause, ms | 12.3 (17.9) | 6.2 (7.4) | 15 | met |
| quiet | wire ratio | 1.045 (1.050) | 1.037 (1.038) | 1.05 | met |
| | CPU-s a GiB | 3.57 (3.62) | 2.59 (2.85) | 0.6 of a9b7608's | **MISSED**: 0.72 |
| oltp | wire ratio | 1.323 (1.396) | 1.152 (1.161) | 1.20 | met |
| | lost work, s | 0.142 (0.194) | 0.022 (0.034) | 0.08 | met |
| hot | wire ratio | 1.239 (1.247) | 1.187 (1.190) | 1.28 | met |
| | lost work, s | 0.129 (0.151) | 0.049 (0.095) | 0.08 | met |
| | pause, ms | 3.1 (3.6) | 3.8 (4.3) | 5 | met |
| hot-32g | wire ratio | 1.215 (1.249) | 1.180 (1.183) | 1.28 | met |
| | lost work, s | 0.453 (0.582) | 0.114 (0.158) | 0.1 | **MISSED** |
| | stall, ms | 6.3 (6.6) | 6.4 (6.7) | 20 | met |
| host-4-cores | wire ratio | 1.413 (1.616) | 1.269 (1.278) | 1.25 | **MISSED** |
| | lost work, s | 0.342 (1.090) | 0.044 (0.058) | 0.15 | met |
| oltp-4-cores | wire ratio | 1.798 (1.984) | 1.352 (1.493) | 1.25 | **MISSED** |
| | lost work, s | 0.335 (0.410) | 0.057 (0.066) | 0.15 | met |
| fault-storm | wire ratio | 1.250 (1.258) | 1.200 (1.221) | 1.22 | met |
| | fault p99, us | 1,023 (1,343) | 895 (1,279) | 700 | **MISSED** |
| jitter | link use | 0.969 (0.960) | 0.976 (0.954) | at least 0.85 | met |
| | fault p99, ms | 15.6 (16.9) | 16.4 (17.9) | 15 | **MISSED** |
| | CPU-s a GiB | 14.19 (14.94) | 7.74 (8.86) | 10 | met |

The lab now turns on receive packet steering (RPS). With it, the kernel's receive time is mostly outside the CPU figures, for both builds.
So do not compare them with those of the later sections, which are from before RPS.
a9b7608's worst ratio, pause and CPU on `host` are one run, from a round in which this virtual machine waited two to five times as long for its host's CPUs as in that build's other rounds.

Figures from the same runs that have no bar. The tail of page faults is longer than at a9b7608 on `hot`, `hot-32g`, `host`, `host-uneven` and `oltp-4-cores`.

| workload | extra busy s, a9b7608 | 2c42afb | CPU-s a GiB, a9b7608 | 2c42afb | fault p99 ms, a9b7608 | 2c42afb |
| --- | --- | --- | --- | --- | --- | --- |
| host | 1.68 (3.52) | 0.74 (0.82) | above | | 3.8 (7.0) | 4.4 (6.3) |
| host-uneven | 1.70 (2.80) | 1.16 (1.43) | 5.15 (5.28) | 3.37 (3.67) | 3.9 (8.4) | 7.1 (10.1) |
| quiet | 0.09 (0.11) | 0.06 (0.06) | above | | 3.5 (3.8) | 0.4 (0.7) |
| oltp | 1.28 (1.46) | 0.76 (0.77) | 5.09 (5.62) | 3.38 (3.42) | 1.7 (2.6) | 1.1 (1.2) |
| hot | 1.03 (1.10) | 0.58 (0.65) | 4.41 (4.85) | 3.11 (3.21) | 1.0 (3.4) | 4.5 (5.2) |
| hot-32g | 3.79 (4.63) | 2.20 (2.30) | 4.13 (4.60) | 3.12 (3.26) | 0.7 (3.3) | 1.2 (1.3) |
| host-4-cores | 1.85 (2.26) | 1.12 (1.27) | 3.45 (3.83) | 3.03 (3.10) | 5.2 (6.1) | 3.0 (6.0) |
| oltp-4-cores | 1.48 (1.68) | 0.90 (1.04) | 3.91 (4.28) | 3.10 (3.46) | 0.8 (1.2) | 1.1 (1.8) |
| fault-storm | 2.72 (2.87) | 1.93 (1.98) | 4.45 (4.55) | 3.58 (3.79) | above | |
| jitter | 4.00 (4.30) | 3.72 (3.93) | above | | above | |

**Twenty freshly drawn drains**, once each under 2c42afb, with paths of 2 to 25 Gbit/s and one or two hot VMs: the median of each drain's longest pause is 6.9 ms,
against a bar of 15: met. The worst is 30.0 ms and the next 11.3. Their wire ratio is 1.20 (1.95). Fifteen lost 0.07 s of work or less, and five from 0.37 to 0.60 s.

The rest ran under 2c42afb only, **twice each**, which is fewer than the five runs that the bars ask for. Both runs are shown.
All but `hot` have since had [five runs at a later commit](#bars-that-were-met-before).

| workload | runs | figure | 2c42afb | bar | |
| --- | --- | --- | --- | --- | --- |
| hot, `max_brownout_ms = 0` | 2 | wire ratio | 1.097, 1.118 | 1.13 | met |
| heap | 2 | wire ratio | 1.142, 1.141 | 1.28 | met |
| | | lost work, s | 0.033, 0.040 | 0.1 | met |
| far | 2 | wire ratio | 1.103, 1.103 | 1.22 | met |
| | | lost work, s | 0.001, 0 | 0.1 | met |
| overrun | 2 | wire ratio | 1.097, 1.061 | 1.10 | met |
| | | lost work, s | 1.06, 1.24 | 1.3 | met |
| zeros | 2 | link use | 0.982, 0.954 | at least 0.90 | met |
| cancel-32g | 2 | lost work, s | 0.016, 0.006 | 0.05 | met |
| | | stall, ms | 5.8, 5.3 | 20 | met |
| hot-32g-never | 2 | pause, ms | 27.8, 33.2 | 50 | met |
| | | worst second | 0.98, 0.94 | at least 0.9 | met |
| overrun-never | 2 | pause, ms | 18.6, 28.3 | 50 | met |
| | | worst second | 0.46, 0.45 | at least 0.25 | met |

Commit 56ceb13 changed the link's scheduler and the end of precopy, and **the tables above were not measured again**. One run each, on the machine of the next section: `heap` 1.137 and 0.03 s, and `zeros` 0.98, within their bars;
`overrun` 1.110 and 1.16 s, and `host` 1.224, 0.23 s and a pause of 13.7 ms, **over theirs**. Three commits earlier, on a quieter machine, two runs of `host` gave 1.103 and 1.094, and lost 0.08 and 0.09 s;
but `hot-32g` lost 0.28 and 0.38 s there, and `host-4-cores` took 1.43 and 1.45. How much of that is the machine is not known.

### A KVM guest, against QEMU's multifd precopy

`make bench` at 56ceb13, the movers in turn, on a 32-vCPU EPYC with Linux 6.18. It was not quite quiet: its vCPUs waited 187 s for their host in 11 minutes, which shows in the worst runs.
No page was wrong, and no run is left out. Medians, with the worst run in brackets. Only the first three rows have the five runs that the bars ask for.

| guest and link | mover | runs | time, s | pause, ms | stall, ms | lost work, s | CPU-s a GiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Hot, 25 Gbit/s, plain | decant | 5 | **3.22** (3.24) | 16.9 (19.6) | 9.4 (12.8) | 0.23 (0.24) | **2.24** |
| | decant at a9b7608 | 5 | 3.36 (6.74) | **14.1** (30.5) | 27.7 (126) | 0.71 (2.05) | 3.06 |
| | QEMU | 5 | 4.09 (4.12) | 34.7 (36.7) | **8.1** (12.8) | **0.05** (0.09) | 2.60 |
| Hot, 25 Gbit/s, TLS | decant | 3 | **3.20** (3.67) | **16.6** (20.0) | 9.0 (37.4) | 0.23 (0.39) | **3.28** |
| | QEMU | 3 | 4.50 (6.49) | 32.9 (35.9) | 8.9 (9.4) | **0.05** (0.06) | 7.45 |
| Reading, 25 Gbit/s, plain | decant | 3 | **3.04** (3.07) | **17.7** (19.2) | 13.6 (21.7) | 1.87 (1.94) | **2.13** |
| | QEMU | 3 | 4.22 (4.25) | 29.5 (33.8) | **9.7** (11.6) | **0.40** (0.80) | 2.80 |
| Quiet, 25 Gbit/s, plain | decant | 3 | 2.96 (2.98) | 17.4 (17.4) | 15.0 (16.6) | 0.01 | 1.89 |
| | QEMU | 3 | **2.87** (2.89) | 17.1 (17.7) | **3.1** (3.2) | 0.01 | 1.90 |
| Quiet, 100 Gbit/s, plain | decant | 3 | 1.24 (1.24) | 16.6 (17.8) | 9.0 (9.1) | 0.01 | 1.94 |
| | QEMU | 3 | **0.98** (1.07) | **12.4** (13.2) | **2.8** (3.5) | 0.01 | **1.83** |
| Quiet, no limit, plain | decant | 3 | 1.20 (1.22) | 14.8 (17.9) | 8.1 (11.5) | 0.01 | 2.02 |
| | QEMU | 3 | **0.98** (1.10) | **10.1** (10.3) | **3.1** (4.0) | 0 | **1.83** |
| Quiet, 100 Gbit/s, TLS | decant | 1 | **1.47** | 16.9 | 10.6 | 0.01 | **2.71** |
| | QEMU | 1 | 2.28 | **11.8** | **5.1** | 0.01 | 5.36 |
| Quiet, no limit, TLS | decant | 1 | **1.48** | **14.8** | 6.8 | 0.01 | **2.71** |
| | QEMU | 1 | 2.71 | 22.7 | **5.7** | 0.02 | 6.23 |

| bar | |
| --- | --- |
| The hot guest is ahead of QEMU in time and pause | met |
| It loses at most half of what it does at a9b7608 | met: 0.32 of it |
| It stalls at most 10 ms | met in the median |
| The quiet guest costs less CPU than under QEMU | a tie at 25 Gbit/s in plain TCP, and **MISSED** on faster links; met with TLS, in single runs |
| At 100 Gbit/s and with no limit, no slower than QEMU | **MISSED** in plain TCP, by 26% and 22%; met with TLS, in single runs. The hot guest was not run there. |

decant still needs 0.04 s more than QEMU before it can copy. The reading guest loses nearly five times as much under decant, since write-protection makes KVM drop the mappings of pages that are only read.
In one run on a faster EPYC it lost 0.97 s against 0.08. [The journal](fixed-costs.md) has what was tried, and why some drawn drains lose half a second.

In the link's model a move starves in 0.98% of 6,000 fresh fleets, against a bar of 1%: barely met. On [harsher networks](starvation.md#harsher-networks) it is 2.0%: **MISSED**.

## Against the bars

Five runs each of `decant-lab run workloads/NAME.toml` on the Xeon, at commit 51d4a0a, with TLS unless it says otherwise. The bars are for medians,
and [the lab's guide](../docs/lab.md#the-report-of-run) defines the figures. Every run was `ok`, with no wrong page, and none is left out.

| workload | figure | bar | median | worst | | all five runs |
| --- | --- | --- | --- | --- | --- | --- |
| host | wire ratio | 1.10 | 1.080 | 1.116 | met | 1.116 1.111 1.080 1.071 1.079 |
| | longest pause of any VM, ms | 10 | 3.7 | 10.4 | met | 3.7 3.6 7.8 10.4 3.2 |
| | most lost work, `big` apart, s | 0.1 | 0.001 | 0.008 | met | 0.008 0 0.002 0.001 0 |
| | longest postcopy, `big`, `cache` and `batch` apart, ms | 20 | 4.8 | 5.9 | met | 4.8 5.9 3.4 5.8 3.8 |
| | CPU-s a GiB | 1.6 | 3.11 | 3.39 | **MISSED** | 3.39 3.19 3.11 2.99 2.92 |
| | CPU-s a GiB, `--plaintext` | 1.2 | 2.71 | 2.86 | **MISSED** | 2.49 2.86 2.65 2.71 2.75 |
| | largest agent, MiB | 256 | 77 | 86 | met | 81 86 71 77 76 |
| quiet | wire ratio | 1.05 | 1.037 | 1.038 | met | 1.037 1.036 1.038 1.037 1.033 |
| | pause, ms | 4 | 2.4 | 2.8 | met | 2.2 2.8 2.2 2.4 2.6 |
| | CPU-s a GiB | 1.6 | 2.22 | 2.31 | **MISSED** | 2.31 2.22 2.20 2.23 2.09 |
| | CPU-s a GiB, `--plaintext` | 1.2 | 1.89 | 2.03 | **MISSED** | 1.89 2.03 1.93 1.89 1.81 |
| | largest agent, MiB | 256 | 39 | 40 | met | 38 40 39 39 39 |
| quiet-1g | pause, ms | | 2.5 | 2.7 | | 2.7 2.5 2.6 2.3 2.1 |
| | quiet's pause above that, ms | 2 | -0.1 | 0.4 | met | |
| hot | wire ratio | 1.20 | 1.087 | 1.113 | met | 1.087 1.081 1.087 1.113 1.088 |
| | pause, ms | 5 | 2.5 | 2.5 | met | 2.5 2.5 2.5 2.5 2.3 |
| | lost work, s | 0.8 | 0.30 | 0.32 | met | 0.30 0.32 0.30 0.31 0.28 |
| | the guest's writes, GB/s | at least 1.9 | 2.01 | 2.01 | met | 2.01 2.01 2.01 2.01 2.01 |
| overrun | wire ratio | 1.10 | 1.052 | 1.058 | met | 1.058 1.045 1.048 1.056 1.052 |
| | pause, ms | 5 | 2.4 | 2.6 | met | 2.4 2.6 2.5 2.4 2.2 |
| | lost work, s | 2.0 | 1.24 | 1.34 | met | 1.24 1.34 1.32 1.21 1.20 |
| fault-storm | fault p99, us | 500 | 511 | 543 | missed then; see below | 543 543 431 511 463 |
| | longest fault, ms | 20 | 2.3 | 6.4 | met | 2.3 5.4 6.4 1.7 1.0 |
| | link in use during postcopy, % | at least 90 | 95 | 94 | met | 95 95 96 94 97 |
| compressible | wire ratio | 0.50 | 0.356 | 0.359 | met | 0.359 0.354 0.358 0.355 0.356 |

Single runs broke bars that the median meets: host's wire ratio in its first two, and its pause once, and once more with `--plaintext` (10.5 ms).
The lab does not report how full the link is. That figure is from the source's counter in `/proc/PID/net/dev`, read every 5 ms, over the last `postcopy_s` of its traffic.
Other work took eight cores for about 30 s, twice, during those 14 minutes.

Three changes to the engine followed: [one to the urgent path](urgent-path.md#waiting-by-reading-got-in-the-way), and two bounds on pacing. At the last of them, 9462d87:

| workload | figure | bar | median | worst | | all runs |
| --- | --- | --- | --- | --- | --- | --- |
| fault-storm | fault p99, us | 500 | 447 | 487 | met | 399 479 487 447 447 |
| | longest fault, ms | 20 | 1.5 | 8.0 | met | 0.7 8.0 2.9 1.2 1.5 |
| | link in use during postcopy, % | at least 90 | 96 | 95 | met | 95 96 96 97 96 |
| host | wire ratio | 1.10 | 1.076 | 1.080 | | 1.080 1.076 1.073 |
| quiet | wire ratio | 1.05 | 1.034 | 1.035 | | 1.035 1.034 1.031 |

The margin in fault p99 is thin: of five earlier runs with the same urgent path, two were over the bar (503 and 527).

**CPU is missed.** On `quiet`, what TCP, zeroing, two copies and AES cost by themselves is 1.43 of the bar's 1.6, and 1.18 of its 1.2. That leaves next to nothing for the rest, but
does not explain all of our figure: see [the journal](cpu.md).

## On a slower machine, and against the baseline

Five runs each on the EPYC, of 51d4a0a and of [the first commit that worked](baseline.md) in turn. Medians, with the worst run in brackets; all were `ok`.

| workload | figure | bar | baseline | 51d4a0a | |
| --- | --- | --- | --- | --- | --- |
| host | wire ratio | 1.10 | 1.345 (1.365) | 1.110 (1.143) | **MISSED** |
| | longest pause, ms | 10 | 20.8 (82.6) | 6.1 (8.9) | met |
| | CPU-s a GiB | 1.6 | 6.51 (6.64) | 3.85 (4.19) | **MISSED** |
| quiet | wire ratio | 1.05 | 1.125 (1.126) | 1.062 (1.078) | **MISSED** |
| | the same with `--plaintext` | | | 1.040 (1.045) | |
| | pause, ms | 4 | 4.3 (10.2) | 2.9 (3.6) | met |
| | CPU-s a GiB | 1.6 | 4.67 (5.00) | 3.14 (3.26) | **MISSED** |
| | the same with `--plaintext` | 1.2 | | 1.99 (2.15) | **MISSED** |
| hot | wire ratio | 1.20 | 1.717 (1.875) | 1.136 (1.145) | met |
| | pause, ms | 5 | 8.8 (9.6) | 3.1 (3.9) | met |
| | lost work, s | 0.8 | 0.23 (0.37) | 0.40 (0.41) | met |
| overrun | wire ratio | 1.10 | 1.432 (1.446) | 1.057 (1.060) | met |
| | pause, ms | 5 | 7.6 (14.9) | 3.2 (3.9) | met |
| | lost work, s | 2.0 | 1.07 (1.10) | 1.31 (1.39) | met |
| fault-storm | fault p99, us | 500 | 45,055 (51,199) | 879 (1,055) | **MISSED** |
| | longest fault, ms | 20 | 53.6 (62.8) | 6.4 (7.9) | met |

**This machine misses the two tightest ratios by 1%, and fault p99.** One of its cores cannot fill the link even from a cached buffer (2.9 GB/s), its AES is half as
fast, and its floor for CPU is 2.0 and 1.43, above both bars. Without TLS `quiet` meets its bar there too. We have no measured limit for its fault p99: a bare round trip beside
paced bulk traffic had a p99 of 60 us.

The shorter drains of hot and overrun have a price: their guests lose more work than at the baseline, though less than the bars allow.

## Against QEMU's own migration

This is one whole [`make bench`](../docs/bench.md) on the Xeon at commit 9462d87, with QEMU 10.0.2 and KVM: three alternating runs of each row.


| case               | mover               | time s      | over wire limit | pause ms      | lost work s | writes GB/s | wire GB | CPU-s a GiB | wrong pages |
|--------------------|---------------------|-------------|-----------------|---------------|-------------|-------------|---------|-------------|-------------|
| quiet, 25 Gbit     | decant, TLS         | 2.99 (3.00) | 1.09            | 11.2 (11.9)   | 0.02 (0.02) | 0.01        | 8.69    | 2.12        | 0           |
| quiet, 25 Gbit     | decant, plain TCP   | 2.96 (2.98) | 1.08            | 10.8 (11.6)   | 0.02 (0.02) | 0.01        | 8.65    | 1.85        | 0           |
| quiet, 25 Gbit     | QEMU multifd, 10 ms | 2.90 (2.93) | 1.06            | 10.8 (12.2)   | 0.00 (0.00) | 0.01        | 8.84    | 1.78        | 0           |
| hot, 25 Gbit       | decant, TLS         | 3.10 (3.14) | 1.13            | 11.4 (11.5)   | 0.33 (0.34) | 1.92        | 9.13    | 2.78        | 0           |
| hot, 25 Gbit       | decant, plain TCP   | 3.08 (3.08) | 1.12            | 12.1 (12.9)   | 0.24 (0.45) | 1.97        | 9.09    | 2.39        | 0           |
| hot, 25 Gbit       | QEMU multifd, 30 ms | 4.09 (4.09) | 1.49            | 34.0 (35.1)   | 0.03 (0.03) | 2.00        | 12.54   | 2.60        | 0           |
| hot, 25 Gbit       | QEMU postcopy       | 5.64 (5.76) | 2.05            | 91.5 (95.3)   | 1.78 (1.81) | 2.00        | 10.68   | 1.37        | 0           |
| overrun, 10 Gbit   | decant, TLS         | 7.27 (7.28) | 1.06            | 12.6 (13.0)   | 0.89 (0.98) | 1.99        | 8.85    | 3.23        | 0           |
| overrun, 10 Gbit   | decant, plain TCP   | 7.28 (7.29) | 1.06            | 11.5 (11.6)   | 0.90 (0.93) | 1.99        | 8.83    | 2.87        | 0           |
| overrun, 10 Gbit   | QEMU postcopy       | 9.11 (9.13) | 1.33            | 22.9 (23.7)   | 1.79 (1.85) | 2.00        | 10.76   | 1.90        | 0           |
| quiet, unthrottled | decant, TLS         | 1.03 (1.14) |                 | 12.5 (13.4)   | 0.02 (0.02) | 0.01        | 8.61    | 1.66        | 0           |
| quiet, unthrottled | decant, plain TCP   | 0.95 (1.06) |                 | 11.2 (12.1)   | 0.02 (0.02) | 0.01        | 8.60    | 1.49        | 0           |
| quiet, unthrottled | QEMU multifd, 10 ms | 0.46 (0.50) |                 | 6.6 (7.3)     | 0.00 (0.00) | 0.01        | 8.62    | 0.85        | 0           |
| hot, unthrottled   | decant, TLS         | 1.29 (1.44) |                 | 12.7 (13.9)   | 0.19 (0.31) | 1.82        | 9.01    | 2.16        | 0           |
| hot, unthrottled   | decant, plain TCP   | 1.11 (1.11) |                 | 12.6 (13.7)   | 0.14 (0.17) | 1.83        | 9.01    | 1.64        | 0           |
| hot, unthrottled   | QEMU multifd, 30 ms | 0.47 (0.51) |                 | 13.7 (36.1)   | 0.01 (0.03) | 1.99        | 9.32    | 0.88        | 0           |
| hot, unthrottled   | QEMU postcopy       | 5.28 (6.16) |                 | 104.6 (112.2) | 1.71 (1.72) | 2.00        | 10.65   | 1.27        | 0           |

Medians, with the worst run in brackets.

decant is ahead where the guest writes fast and the link is the limit. With TLS it moves the hot guest in 3.1 s, against 4.1 s for
QEMU's precopy and 5.6 s for its postcopy, and the overrun one in 7.3 s against 9.1 s. Its pauses there are from an eighth to about half of QEMU's, and against
QEMU's postcopy its guest loses from a fifth to half as much work.

**decant is behind:**

- **With no limit on the link.** QEMU's precopy takes under half the time, even when decant has no TLS. decant's time includes starting the
  destination and allocating its RAM, and QEMU's does not; we have not measured how much of the gap that is.
- **On the quiet guest**, in time by 3%, with the same caveat. Its pause is the same at 25 Gbit, and twice QEMU's unthrottled.
- **In work lost, wherever QEMU's precopy converges**: 0.33 s against 0.03 s on the hot guest, since decant ends with postcopy.
- **In CPU.** With TLS it uses more than QEMU in every case, from 1.07 to 2.5 times as much. Without, it uses less only than precopy of the hot guest at 25 Gbit.

## Results on separate machines

Every figure here is from separate virtual machines with Linux 7.3 and TLS on, by [`decant-lab soak multi-host`](../docs/multi-host.md) unless it says otherwise. **Their traffic went
through tunnels that use the machines' own cores, and their processors were mixed.** So the speeds say little about a real network, and differ between pairs of
machines. Every run is listed, with the commit of `decant`. [The journal](separate-machines.md) says what they broke.

### Under faults

Thirteen machines: nine hosts of 2 cores, three controllers on etcd, and the recorder. There were 36 VMs of 32 to 96 MiB, each rewriting up to about 16 MB/s, and Linux on an
emulated QEMU. The grace was 10 s. Every few seconds, a host or a controller lost its power, froze, was cut off one way or both for up to 16 s, had its packets delayed or dropped,
or had its clock set wrong by half an hour or more. In run 3 a host was also destroyed and replaced. In runs 1 to 5, a leading controller was cut off.

| run | commit | `--churn` | minutes | moves | of Linux | given up | drains | reads checked | VMs lost: with a host, past the grace | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0, no faults | 0cfc0f8 | 100 | 3.5 | 709 | 3 | 176 | 9 | 125 million | 0, 0 | 0 |
| 1 | 0cfc0f8 | 100 | 14 | 2,041 | 56 | 657 | 54 | 372 million | 14, 15 | 0 |
| 2 | 17a141a | 0 | 7.5 | 664 | 17 | 11 | 160 | 256 million | 37, 0 | 0 |
| 3 | 01462ef | 100 | 14 | 2,690 | 55 | 817 | 110 | 423 million | 45, 13 | 0 |
| 4 | 01462ef | 0 | 8 | 923 | 24 | 7 | 225 | 282 million | 6, 0 | 0 |
| 5 | 51d4a0a | 100 | 7 | 964 | 10 | 322 | 26 | 222 million | 12, 5 | **The fleet never came to rest** |
| 6 | a wrong fix | 100 | 3 | | | | | | | Stopped, and not judged |
| 7, with the seeds and faults of 5 | 32bd4ad | 100 | 7 | 1,230 | 23 | 356 | 50 | 201 million | 17, 3 | 0 |

Most moves that were given up were cancelled by the operators. These are the moves that a fault of one of their hosts met, by phase:

| run | fault | setup | precopy | handover | postcopy |
| --- | --- | --- | --- | --- | --- |
| 3 | power loss or replacement | 0 | 18 | 5 | 10 |
| 3 | freeze or cut | 23 | 85 | 6 | 70 |
| 7 | power loss | 0 | 3 | 0 | 3 |
| 7 | freeze or cut | 1 | 47 | 2 | 25 |

### The night

Hosts of 1 core, each with 12 VMs of 8 to 32 MiB and a tenth to spare, and a reboot of 10 s. One in 40 or 50 never came back from it, and was waited for for 60 s. Some lost their power or were destroyed with
their VMs on them, some were cut off for 15 s (20 at once, of the 400), and all three controllers and etcd lost their power together. One run each, before the engine's
[few writers](one-writer.md) and [urgent path](urgent-path.md).

| | 40 hosts, b8cb3df | 400 hosts, a0b8a17 |
| --- | --- | --- |
| Time | 182 s | 187 s |
| Hosts patched | 39; one never came back | 391; eight never came back, and one was destroyed before its turn |
| Moves a VM; moves that failed | 1.08; 0 | 1.10; 0 |
| Pause: least, p50, p90, p99, most, in ms | 4, 22, 90, 174, 298 | 2, 14, 75, 177, 612 |
| Controllers together: mean cores, busiest second, largest | 0.14, 0.25, 28 MiB | 0.31, 0.57, 116 MiB |
| etcd, likewise | 0.12, 0.11, 49 MiB | 0.16, 0.30, 70 MiB |
| `GET /v1/rollout`: p50, p99, and while no controller ran | 3.5 ms, 7.9 ms, 9.0 s | 2.1 ms, 9.0 ms, 9.0 s |
| VMs running at the end, every page right | 454 of 480 | 4,735 of 4,800 |
| VMs lost | 26, all on the 2 hosts that were killed | 65, all on the 5 hosts that were killed |
| Violations | 0 | 0 |

Pauses are known to within about 5 ms. They are far longer than [on one big machine](#past-results): here one core serves 12 guests, several moves and the tunnel.
The busiest second is that of one process. The controllers' load includes the lab's own questions: one a second from each host, and the lists of all VMs and moves every 2 s or less.

### Link use, with no faults

At dc22c8f, by [`scripts/link-use`](../docs/multi-host.md#measuring-link-use), on machines of 4 cores. A capped host sent and received at most 600 Mbit/s, and each packet that it sent was delayed by up to 4 ms.
Each column had its own machines. iperf3 had 16 streams a transfer, no TLS, and the kernel's default, BBR; decant uses CUBIC. Every guest read all its pages afterwards, and none was wrong.

#### Eight hosts, eight moves at a time

18 VMs of 256 to 512 MiB, each rewriting 8 to 25 MB/s, moved to random hosts for ten minutes. Two moves in five were forced into postcopy. The bar is that no source with pages
to send stays under a quarter of what plain TCP gets for 3 s. "What plain TCP gets" is that host's median over rounds of eight iperf3 transfers between random hosts.
A *window* is 3 s throughout which a VM was leaving the host, and a *spell* is a run of overlapping windows whose mean is under a quarter.

| | not capped | capped |
| --- | --- | --- |
| Moves; those that failed | 1,606; 0 | 376; 0 |
| A move's time: median, longest | 2.6 s, 17 s | 11 s, 54 s |
| iperf3: the hosts' medians, Mbit/s | 1,531 to 2,715 | 445 to 574 |
| iperf3: a host's worst round of 4 s, against its median | 36%, of 123 | 14%, of 59; no other was under a quarter |
| Windows against iperf3: least, p1, p5, median | 12, 28, 39, 82% | 4, 11, 23, 85% |
| Windows under a quarter | 37 of 6,458 | 667 of 10,361 |
| Spells; the longest | 8; 5 s | 38; 17 s |
| Spells with 3 s in which every reading was under a quarter; the longest such time | 0; 2.5 s | 18; 10 s |
| Spells in which 1, 2, 3, and 4 or 5 sources were sending to the same destination | 1, 2, 3, 2 | 1, 8, 13, 16 |
| Fault p99 of the forced moves: median, worst | 65 ms, 471 ms | 299 ms, 1,417 ms |
| The bar | **missed** by the mean of 3 s; met reading by reading | **missed** |

Uncapped, iperf3 ran for 12 rounds before and 12 after. Capped, only the 12 after count, since the hosts fell out of step before. The uncapped rounds after were repeated once, for the same reason.

With four or five sources on one destination, even an equal share is about a quarter or less. That does not excuse the worst spells: four sources of plain CUBIC, started 3 s apart for one capped
destination, each kept about 120 Mbit/s or more over any 3 s, where decant fell to 22. The cause is not known.

**Later, at f015051**, which has two more changes to the link, the capped hosts ran for four minutes, against the same iperf3 figures. All 157 moves completed, and every page was right.
The windows were 8, 27, 33 and 81%, and 26 of 4,349 were under a quarter, in 7 spells of at most 5 s. No spell had 3 s with every reading under a quarter (the longest was 2.8 s). In the worst, the destination
already had every page, and the source had yet to end the move. The fault p99 was 412 ms at the median and 1,565 ms at worst. So it is **still missed** by the mean, in one run that is too short for the bar.

#### One pair alone

A VM of 1 GiB moved to and fro, taking turns with rounds of iperf3. The bar is 85% of iperf3's median in the same direction. A move's figure is all bytes sent over its whole time, setup included.

| | not capped | capped |
| --- | --- | --- |
| iperf3 each way: least, median, most, Mbit/s | 1,953, 2,504, 3,399; 2,688, 3,229, 3,286 | 583, 585, 588; 579, 586, 591 |
| Default goals: least, median, most | 78, 89, 111%, of 16 moves | 99, 100, 100%, of 9 |
| Forced into postcopy | 64, 76, 94%, of 11 | 78, 89, 98%, of 7 |
| The bar, by the median | met with default goals; **missed** in postcopy | met; three moves in postcopy were under it |

#### Shorter runs

| commit | path | what | result |
| --- | --- | --- | --- |
| 42e17dd | Not capped | Eight hosts, 90 s | 241 moves; 8 spells, the least window 17% |
| 42e17dd | Not capped; capped | A pair, 50 s, with iperf3 only beforehand | Medians of 81% with default goals and 72% in postcopy; 100% and 91% |
| 42e17dd | Capped | Eight hosts, 100 s | Void: the last run's controller was still running, and cancelled every move |
| A trial build | Not capped; capped | Eight hosts, and an uncapped pair | In [the journal](separate-machines.md#filling-the-link). Capped, 4 of 106 moves failed; d78868c fixed that |

### A slow, deeply buffered path

These runs are older than the present link control. Two machines of 4 cores, and a guest of 1 GiB. The aim is a fault p99 of at most three idle round trips, at 85% or more of what iperf3 gets with 16 streams. The idle round trip is
the median for 4 KiB by TCP. A fault's time is the destination's own figure, from hearing of it until the page is published. Throughput is all bytes sent over the whole move.

| path | guest | commit | iperf3, Mbit/s | its round trip; idle, ms | fault p99, ms | in round trips | throughput | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Slow by itself | random | a53b70f | 878 830 826 | 37; 2.4 | 3.6 10.2 5.2 | 1.3 4.5 2.2 | 46 71 76% | **missed** |
| Capped at 800 Mbit/s | random | 01462ef | 794 792 786 | 52; 1.2 | 3.4 3.5 3.3 | 2.8 3.0 2.6 | 98 98 99% | met |
| The same | sweeping | 01462ef | 790 795 794 | 51; 1.1 | 4.8 5.9 4.5 | 4.2 5.1 4.1 | 99 95 98% | **missed**, in latency |
| Not capped | random | 01462ef | 3,260 3,163 3,106 | 10; 1.0 | 3.0 5.3 2.0 | 3.0 5.0 2.0 | 70 90 75% | **missed**, in throughput |
| Capped, **the latest** | random | 32bd4ad | 792 792 791 | 52; 1.2 | 1.6 1.7 2.3 | 1.5 1.4 1.8 | 95 94 93% | met |
| The same | sweeping | 32bd4ad | 792 788 791 | 51; 1.6 | 5.6 5.2 4.5 | 3.5 3.2 3.7 | 88 97 88% | **missed**, in latency |

The random guest is the lab's own, driven by hand with postcopy forced: it rewrites half its memory, and then two threads read that half at random. It cannot check
its pages across machines, so those runs were not checked. The sweeping one is `apart run --vms-mib 1024 --rate 200000`, with every page checked. The table has the first move of each run. The two that
followed, side by side, had a p99 of 3.7 to 7.2 ms at 84 to 96%. At 51d4a0a, capped, three runs of the random guest had 1.9 to 2.5 ms at 96%, and three of the sweeping one 3.2 to 5.8 ms.
Eight more runs, of a trial build with four settings on a 3.4 Gbit/s path, had 7.8 to 14.8 ms at 56 to 80%.

## Growth, and uneven workloads

    cargo build --release
    sudo scripts/growth 'size/*' 'streams/*' 'quiet/*' 'hot/*' 'more/*'

That takes about 20 minutes, needs Python 3, and wants 70 GiB for `size/32`. A cell is the median, with the worst run in brackets. Where a
case has several VMs, each run counts its worst. [The lab's guide](../docs/lab.md#the-report-of-run) defines the figures. Every run was `ok`, with TLS
on and every page checked.

All are from **one machine**, the idle Xeon of [the results](#past-results), at commit `51d4a0a`. Only the table of sizes is older: it is from `fa6fc92`, on 20 of its cores,
while the rest were busy with builds and tests. Fault p99 rests on few faults where a guest is quiet.

### Size

`quiet.toml` at so many GiB, on 25 Gbit/s. The last is 97% holes.

| case | runs | drain, s | `wire_ratio` | sent, GB | pause, ms | postcopy, s | lost work, s | fault p99, us |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| size/1 | 3 | 0.42 (0.47) | 1.23 (1.38) | 1.13 (1.13) | 2.6 (2.9) | 0.005 (0.009) | 0.00 (0.00) | 221 (2483) |
| size/2 | 3 | 0.78 (0.79) | 1.14 (1.16) | 2.25 (2.26) | 2.5 (2.9) | 0.004 (0.013) | 0.00 (0.00) | 958 (1570) |
| size/4 | 3 | 1.55 (1.57) | 1.13 (1.14) | 4.46 (4.46) | 2.6 (3.1) | 0.011 (0.014) | 0.00 (0.00) | 881 (3143) |
| size/8 | 3 | 2.97 (2.98) | 1.08 (1.08) | 8.86 (8.86) | 2.6 (2.7) | 0.010 (0.013) | 0.00 (0.00) | 1330 (4301) |
| size/32 | 3 | 18.39 (18.98) | 1.67 (1.73) | 34.59 (35.15) | 3.0 (6.9) | 0.027 (0.041) | 0.02 (0.02) | 950 (13287) |
| size/256-empty | 3 | 3.90 (5.37) | 1.46 (2.01) | 8.64 (8.65) | 2.6 (2.6) | 0.098 (0.111) | 0.09 (0.17) | 6182 (11988) |

- **The pause does not grow.** Postcopy does, since [the last scan](last-scan.md) is in it: 0.1 s at 256 GiB.
- A drain takes 0.1 to 0.2 s more than the wire up to 8 GiB, and 1.2 s more for the empty 256 GiB, whose agents peaked at 124 MiB.
- **At 32 GiB the three runs gave 1.67, 1.73 and 1.12, and we do not know why.** Six earlier runs at that size, for the journal, gave 1.05 to 1.21.
  Three later ones, with the machine idle, gave 1.05, 1.06 and 1.05, with pauses of at most 2.6 ms. So the other work is the likely cause.

### Streams

The same guest with 4 GiB.

| case | runs | drain, s | `wire_ratio` | sent, GB | pause, ms | postcopy, s | lost work, s | fault p99, us |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| streams/1 | 3 | 1.83 (1.83) | 1.33 (1.33) | 4.31 (4.32) | 2.3 (2.3) | 0.010 (0.011) | 0.00 (0.00) | 467 (651) |
| streams/2 | 3 | 1.44 (1.54) | 1.05 (1.12) | 4.32 (4.32) | 2.5 (2.6) | 0.006 (0.010) | 0.00 (0.00) | 772 (775) |
| streams/4 | 3 | 1.44 (1.46) | 1.05 (1.06) | 4.33 (4.41) | 2.7 (2.7) | 0.004 (0.004) | 0.00 (0.00) | 115 (151) |
| streams/8 | 3 | 1.45 (1.48) | 1.06 (1.07) | 4.35 (4.43) | 2.4 (2.5) | 0.003 (0.004) | 0.00 (0.00) | 120 (574) |
| streams/16 | 3 | 1.46 (1.47) | 1.06 (1.07) | 4.36 (4.37) | 2.3 (3.0) | 0.003 (0.008) | 0.00 (0.00) | 620 (628) |
| streams/32 | 3 | 1.51 (1.56) | 1.10 (1.14) | 4.39 (4.51) | 2.6 (2.7) | 0.004 (0.004) | 0.00 (0.00) | 152 (240) |

One stream carries about 19 Gbit/s, and two all but fill the link.

### Fewer cores, and cold memory

`4-cores` holds each agent to four cores of its own; its guests keep all 32. `cold` is the lab's `--cold`: the destination gets memory that
this machine's hypervisor may have taken back, and that is slow to touch. On all cores and warm memory, `quiet` has a `wire_ratio` of 1.04 and `hot` of 1.09.

| case | runs | drain, s | `wire_ratio` | sent, GB | pause, ms | postcopy, s | lost work, s | fault p99, us |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| quiet/4-cores | 3 | 2.93 (2.95) | 1.07 (1.07) | 8.76 (8.81) | 2.1 (2.1) | 0.024 (0.025) | 0.00 (0.00) | 1742 (2060) |
| quiet/cold | 3 | 4.21 (4.59) | 1.53 (1.67) | 8.71 (8.75) | 2.6 (3.0) | 0.005 (0.006) | 0.00 (0.00) | 592 (679) |
| hot/4-cores | 3 | 3.27 (3.29) | 1.19 (1.20) | 9.09 (9.19) | 2.0 (2.0) | 0.541 (0.541) | 0.56 (0.58) | 927 (1631) |
| hot/cold | 3 | 3.90 (4.13) | 1.42 (1.50) | 9.06 (9.16) | 2.2 (2.5) | 0.299 (0.314) | 0.30 (0.32) | 287 (303) |

### Uneven guests

The first line of each file in `workloads/more/` says what it is. Most have 2 GiB on 10 Gbit/s.

| case | runs | drain, s | `wire_ratio` | sent, GB | pause, ms | postcopy, s | lost work, s | fault p99, us |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| more/moving | 3 | 1.89 (1.90) | 1.10 (1.11) | 2.30 (2.30) | 2.5 (3.0) | 0.729 (0.750) | 0.04 (0.04) | 343 (447) |
| more/bursts | 3 | 1.83 (1.84) | 1.07 (1.07) | 2.21 (2.22) | 2.0 (2.4) | 0.642 (0.643) | 0.11 (0.11) | 295 (319) |
| more/sweep | 3 | 2.16 (2.17) | 1.26 (1.26) | 2.63 (2.64) | 2.2 (2.2) | 0.835 (0.838) | 0.00 (0.00) | - |
| more/sweep-backwards | 3 | 2.21 (2.25) | 1.29 (1.31) | 2.69 (2.72) | 2.6 (2.6) | 0.864 (0.868) | 0.04 (0.12) | 11 (11) |
| more/one-page | 3 | 1.79 (1.79) | 1.04 (1.04) | 2.16 (2.16) | 2.1 (2.3) | 0.004 (0.004) | 0.00 (0.00) | 655 (684) |
| more/all-hot | 3 | 1.91 (1.92) | 1.11 (1.11) | 2.30 (2.31) | 2.3 (2.8) | 1.371 (1.371) | 1.36 (1.38) | 391 (447) |
| more/two-hot | 3 | 3.69 (3.70) | 1.07 (1.08) | 4.49 (4.50) | 2.7 (2.7) | 0.231 (0.236) | 0.23 (0.23) | 231 (311) |
| more/two-paused | 3 | 1.92 (1.92) | 1.11 (1.12) | 2.29 (2.29) | 46.1 (46.1) | 0.000 (0.000) | 0.04 (0.04) | 59 (59) |

- A sweep looks cold just ahead of itself, so precopy [goes on too long](switchover.md) and sends a quarter more than its memory.
- `all-hot` loses 1.4 s of work, which is about the time that its memory takes on the link.
- With postcopy forbidden, `two-paused` keeps to its goal of 50 ms. The goal is a forecast, not a limit, and an earlier version overshot it by 2.
- In that version, on a busy machine, one run of `two-hot` in nine paused for 100 ms, for a reason that we did not find.

### Uneven networks

| case | runs | drain, s | `wire_ratio` | sent, GB | pause, ms | postcopy, s | lost work, s | fault p99, us |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| more/one-gbit | 3 | 4.57 (4.57) | 1.06 (1.06) | 0.56 (0.56) | 2.4 (2.7) | 0.689 (0.692) | 0.00 (0.00) | 117 (123) |
| more/delay | 3 | 1.92 (1.93) | 1.12 (1.12) | 2.24 (2.24) | 13.2 (13.5) | 0.239 (0.243) | 0.27 (0.27) | 5058 (5208) |
| more/capped | 3 | 3.55 (3.55) | 1.03 (1.03) | 2.20 (2.21) | 2.1 (2.7) | 0.663 (0.668) | 0.64 (0.64) | 151 (155) |
| more/fan-in | 3 | 2.84 (3.02) | 1.10 (1.17) | 3.40 (3.41) | 8.4 (8.7) | 0.270 (0.466) | 0.26 (0.44) | 199 (279) |
| more/stragglers | 3 | 0.65 (0.65) | 1.21 (1.22) | 0.04 (0.04) | 17.9 (18.8) | 0.000 (0.000) | 0.01 (0.01) | - |
| more/mild-straggler | 3 | 2.76 (2.77) | 1.32 (1.32) | 0.68 (0.68) | 46.1 (48.4) | 0.000 (0.000) | 0.04 (0.04) | 36 (61) |
| more/slow-destination | 3 | 4.91 (5.79) | 1.63 (1.93) | 3.80 (3.80) | 2.7 (3.0) | 0.003 (0.004) | 0.00 (0.00) | 884 (923) |
| more/slow-postcopy | 3 | 5.85 (5.86) | 1.16 (1.16) | 6.42 (6.42) | 2.7 (3.0) | 0.483 (0.543) | 0.49 (0.54) | 3007 (3583) |
| more/destination-dies | 3 | 12.37 (12.37) | 3.60 (3.60) | 4.94 (4.94) | 2.7 (2.8) | 0.004 (0.004) | 0.00 (0.00) | 830 (1032) |

- With `delay`, a fault cannot take less than the round trip of 4 ms, and the pause is about three round trips.
- `stragglers` and `mild-straggler` forbid postcopy, so their pauses aim at 50 ms.
- **A slow destination waits its turn like any other.** Its VM needs 4.3 s, a `wire_ratio` of 1.43, and gets nothing while an older
  migration fills the link. 
- In `slow-postcopy`, fault p99 is 3 ms. [It was 11](urgent-path.md#a-slow-destination-beside-a-fast-one).
- When a destination dies before the commit, its source waits 10 s for it to come back. The VM runs on meanwhile, and then goes elsewhere.
