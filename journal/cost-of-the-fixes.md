# What the fixes cost

**What was added.** The fixes from f0f1ece6 to 39c69329 put more calls into a libvirt domain's pause: round Finish for every domain, and more for one with a local disk, checkpoints or UEFI variables.
They also add a few calls to a drain's end, and writes to the controller's store for each move.

**The result.** A drain's end takes about 10 ms longer. A small domain's pause is probably 3 to 6 ms longer. No other cost stands out from the noise.
**Domains with a local disk, checkpoints or UEFI variables, which gained the most calls, were not timed.**

## The method

Release builds of both commits ran in turn, three times each, with no warm-up. The machine was a virtual one with 32 cores of an AMD EPYC, 128 GiB and Linux 6.18. It ran nothing else, but its host had other tenants.

    make build trixie
    sudo target/release/decant-lab bench drain --mover decant --repeats 1 --scale 8 --json
    sudo target/release/decant-lab bench drain --mover decant --repeats 1 --scale 1 --json
    sudo target/release/decant-lab scale --hosts 1000 --speed 8 --brief --json

Each drain moves twelve KVM domains at 25 Gbit/s. *Small* ones have 128 MiB to 1 GiB, and *large* ones 1 to 8 GiB.
A pause runs from the source's `STOP` to the destination's `RESUME`. A drain's *end* is `drain_s` less the last move's `ended_s`.

Two runs were flawed:

- **The second run of 39c69329 was short of processor time.** The machine's cores waited 85 s in all for the host's, against 0.3 to 15 s in the other runs. It is kept, and is the top of each of that commit's ranges for drains.
- **The first large drain of f0f1ece6 gave no figures.** The command was stopped at a limit of 60 s, set-up included. The first of 39c69329 took 59 s, and the later ones of both 29 to 33 s. So those cells have two runs, and their median is the mean.

Every command that ended reported `ok`.

## The figures

Each cell is the median of the runs, with their range.

| drain | figure | f0f1ece6 | 39c69329 | beyond the noise? |
| --- | --- | --- | --- | --- |
| Small | median pause, ms | 35.0 (33.3 to 35.5) | 40.9 (36.1 to 111.4) | probably |
| | worst pause, ms | 49.0 (48.4 to 54.6) | 58.0 (48.7 to 160.0) | unclear: the ranges overlap |
| | time, s | 2.57 (2.57 to 2.86) | 2.77 (2.65 to 4.48) | no |
| | end, ms | 212 (211 to 214) | 224 (219 to 230) | yes |
| Large | median pause, ms | 48.8 (46.2 to 51.5) | 48.3 (46.9 to 83.8) | no |
| | worst pause, ms | 63.7 (61.2 to 66.1) | 56.7 (54.9 to 111.4) | no |
| | time, s | 10.22 (10.21 to 10.23) | 10.20 (9.85 to 12.14) | no |
| | end, ms | 215 (214 to 215) | 224 (218 to 230) | yes |

The small domains' median pause was longer in every run of 39c69329 than in any of f0f1ece6, but the nearest two are only 0.6 ms apart. In the two undisturbed turns it grew by 2.8 and 5.9 ms.
Among the large domains, the runs vary enough to hide as much.

| 1,000 stand-ins | f0f1ece6 | 39c69329 |
| --- | --- | --- |
| From a free slot to its order: median, ms | 97 (97 to 120) | 105 (102 to 107) |
| The same: p99, ms | 200 (167 to 225) | 195 (165 to 204) |
| Status: p99, ms | 130 (113 to 152) | 115 (111 to 132) |
| Takeover, s | 7.69 (7.53 to 8.07) | 8.03 (7.63 to 8.09) |
| Controllers' cores | 0.68 (0.67 to 0.76) | 0.73 (0.72 to 0.75) |
| Largest controller, MiB | 404 (402 to 442) | 439 (423 to 458) |
| Moves | 1,425 (1,376 to 1,482) | 1,491 (1,463 to 1,573) |
| Failed moves, with a rack cut off | 42 (40 to 45) | 43 (40 to 46) |

Here the ranges overlap in every row.

## What was not timed

- **A local disk, checkpoints and UEFI variables.** Each run tried such moves, and a plain domain's, on the hosts of `checks/findings/libvirt/lib/hosts.sh`. None completed, under either commit:
  injection could not "leave the agent's cgroup of v1's freezer: its hierarchy is not mounted". Those hosts mount a fresh `/sys` with no cgroups, and an agent needs that hierarchy if it starts below the freezer's top.
  On a machine whose shell is at the top, f0f1ece6 moved such domains on the same hosts.
- **The store's writes on a real disk.** `scale` keeps etcd's data on a tmpfs, so a write's flush costs nothing there.
- A whole rollout, or more than 1,000 hosts.
- Moves by QEMU's stream, through the proxy or under OpenStack; network disks and TPMs; real memory; other link rates.
- Any commit after bea16fcc, which is below.

## At 64c33644

This commit has [the congestion window](congestion-window.md), [a tmpfs for each arriving domain](bug-k19-hole-on-a-full-tmpfs.md), and the later fixes of the handover and the disks. The method and the machine were the same, with `decant-lab run workloads/NAME.toml --json` besides.

**The result.** The page path shows no cost. **A drain of small libvirt domains takes 0.3 to 1.1 s longer, and a domain's pause is probably 9 to 17 ms longer.**
That rests on the third turn, the only one in which the machine had its cores: they waited 0.5 and 1.1 s for the host's, against 18 to 58 s in the others. Each cell has the three turns in order.

| | figure | f0f1ece6 | 64c33644 |
| --- | --- | --- | --- |
| Small domains | time, s | 3.43, 3.18, 2.36 | 3.39, 3.79, 3.50 |
| | median pause, ms | 55.1, 49.9, 27.6 | 48.3, 55.5, 44.4 |
| | worst pause, ms | 167, 102, 91 | 84, 85, 58 |
| Large domains | time, s | 10.28, 10.26, 9.78 | 10.03, 10.09, 9.74 |
| | median pause, ms | 62.7, 50.8, 38.5 | 46.7, 52.8, 47.2 |
| | worst pause, ms | 80, 78, 51 | 65, 163, 62 |
| | worst guest's lost work, s | 0.25, 0.32, 0.21 | 0.36, 0.76, 0.42 |
| `host.toml` | time, s | none, 9.32, 8.92 | 9.09, 9.00, 8.90 |
| | median pause, ms | none, 4.0, 2.9 | 3.4, 3.1, 2.6 |
| | CPU, s for each GiB | none, 2.93, 2.46 | 2.83, 2.60, 2.55 |
| `quiet-1g.toml` | time, s | 0.432, 0.444, 0.421 | 0.449, 0.442, 0.438 |
| | pause, ms | 2.6, 2.8, 2.5 | 2.2, 2.8, 2.4 |
| `far.toml` | time, s | 12.67, 12.69, 12.67 | 12.71, 12.65, 12.68 |
| | pause, ms | 4.5, 5.1, 4.6 | 5.2, 5.1, 4.8 |

The large domains' worst guest lost more work in every run of 64c33644 than in any of f0f1ece6.
The first `host.toml` was stopped at a limit of 60 s, of which its set-up on cold memory took 58. Every command that ended reported `ok`.

## At 06e238de

This commit has no congestion window, and has [the probes of a silent source](bug-a7-backoff-counts-as-silence.md). The machine was of the same kind. Each commit ran four times in turn, after one warm-up, and its cores waited at most 2.3 s a run.

**The result.** The page path shows no cost: the ranges overlap in every row. Every run reported `ok`. No libvirt domain was timed.

| | figure | f0f1ece6 | 06e238de |
| --- | --- | --- | --- |
| `host.toml` | time, s | 8.93 (8.90 to 9.01) | 8.91 (8.90 to 9.01) |
| | median pause, ms | 3.1 (3.0 to 3.4) | 3.2 (3.0 to 3.4) |
| | CPU, s for each GiB | 2.69 (2.54 to 2.70) | 2.65 (2.61 to 2.72) |
| `quiet-1g.toml` | time, s | 0.448 (0.434 to 0.470) | 0.438 (0.434 to 0.440) |
| | pause, ms | 2.6 (2.2 to 2.6) | 2.7 (2.0 to 3.6) |

## At 834272db

Since 64c33644, every move by the engine has gained a `statvfs`, and the pause of a domain with a local disk a sync of a directory.
The machine was of the same kind. Each commit, with its own lab, ran the two drains three times in turn, with no warm-up, and then:

    sudo target/release/decant-lab libvirt --domains local-disk --moves 4

**The result.** **A large domain's pause is probably about 10 ms longer, and a drain's end takes 60 to 86 ms longer.** The small domains' pause is unclear. With a local disk it may be longer, but the moves are too few to say by how much.

Each cell has the three turns in order. Only in the first did the machine have its cores.

| | figure | f0f1ece6 | 834272db |
| --- | --- | --- | --- |
| The machine | wait for the host's cores, s | 0.3, 18, 41 | 4.1, 17, 25 |
| Small domains | time, s | 2.52, 3.51, 5.03 | 3.63, 3.55, 3.85 |
| | median pause, ms | 32.4, 57.8, 97.4 | 47.5, 39.5, 43.8 |
| | worst pause, ms | 79.4, 118.5, 282.7 | 75.5, 64.0, 68.3 |
| | end, ms | 218, 227, 217 | 291, 286, 303 |
| Large domains | time, s | none, 10.14, 10.06 | 10.10, 10.27, 10.73 |
| | median pause, ms | none, 48.1, 46.3 | 57.0, 58.1, 69.9 |
| | worst pause, ms | none, 63.3, 60.4 | 83.9, 106.6, 97.9 |
| | end, ms | none, 215, 216 | 303, 295, 301 |
| | worst guest's lost work, s | none, 0.22, 0.42 | 0.60, 0.66, 0.75 |
| Local disks, 512 MiB of RAM | first move's pause, with postcopy forced, ms | 161, 144, 133 | 198, 427, none |
| | second move's pause, ms | 136, 164, 146 | 217, 464, none |

The large domains paused longer, and their worst guest lost more work, in every run of 834272db than in either of f0f1ece6. Their median pause grew by 10 and 24 ms in the two turns that have both.
The small domains' grew by 15 ms in the first turn, much as at 64c33644. In the two disturbed turns it was shorter than f0f1ece6's.

- **The first large drain of f0f1ece6** was stopped at a limit of 80 s, set-up included. Every drain that ended reported `ok`.
- **Every run with local disks** was stopped at a limit of 40 s, before the lab's final checks, and the last was left out for lack of time. Only the second of 834272db finished a third move. That paused for 141 ms, within f0f1ece6's range.
- **The sync and the `statvfs` were not timed alone.** The figures compare all 218 commits at once. Nor was it checked that a sync reaches a real disk on the lab's hosts.

## At bea16fcc

This commit has [a bound on batches of pages that shrink](bug-co8-long-frames-after-zeros.md) (8bd0bbbf), and three more fixes near a domain's pause (963afddf, 8e066ea8, 64a9708b).
The machines were of the same kind, one for the workloads and one for the drains. Each commit, with its own lab, ran three times in turn after one warm-up. Every command reported `ok`.

**The result.** **A guest of touched zeros takes 16 to 28 s to move, where it took 0.5 s. With 1% data it takes five times as long.** The other workloads show no clear cost in time.
A drain of small domains takes 0.7 to 1.0 s longer, and a drain's end about 80 ms longer, much as at 834272db. The domains' median pause may be 4 to 10 ms longer, but the ranges overlap.

The two guests of zeros are `quiet-1g.toml` with links of 10 Gbit/s, no group of threads, `memory_mib = 4096`, `zero_touched = true`, and a `zero_share` of 1.0 or 0.99.
Each cell has the three turns in order.

| | figure | f0f1ece6 | bea16fcc |
| --- | --- | --- | --- |
| The workloads' machine | wait for the host's cores, s | 136, 28, 21 | 130, 72, 3.3 |
| `host.toml` | time, s | 11.90, 9.14, 9.16 | 12.56, 10.18, 8.98 |
| | median pause, ms | 10.0, 4.2, 3.6 | 7.2, 4.2, 3.3 |
| | CPU, s for each GiB | 4.34, 2.96, 3.02 | 4.99, 3.93, 2.71 |
| `quiet-1g.toml` | time, s | 0.457, 0.423, 0.444 | 0.456, 0.451, 0.463 |
| | pause, ms | 3.4, 2.7, 2.5 | 4.0, 3.9, 3.1 |
| `zeros.toml`, at 1 Gbit/s | time, s | 9.03, 8.85, 8.89 | 8.89, 9.15, 9.00 |
| 4 GiB, only zeros | time, s | 0.49, 0.50, 0.45 | **18.0, 28.5, 16.3** |
| | sent, MB | 1.5, 1.5, 1.5 | 27.9, 31.4, 26.2 |
| 4 GiB, 1% data | time, s | 0.45, 0.49, 0.40 | **2.35, 2.29, 2.34** |
| The drains' machine | wait for the host's cores, s | 12, 0.3, 0.1 | 0.3, 1.2, 0.4 |
| Small domains | time, s | 2.74, 2.69, 2.53 | 3.70, 3.40, 3.44 |
| | median pause, ms | 26.6, 43.7, 33.4 | 59.0, 43.0, 40.8 |
| | worst pause, ms | 38, 63, 67 | 92, 63, 48 |
| | end, ms | 210, 218, 210 | 304, 295, 294 |
| Large domains | time, s | 11.06, 10.29, 9.89 | 11.78, 10.20, 10.02 |
| | median pause, ms | 63.2, 49.1, 42.2 | 64.4, 52.8, 50.0 |
| | worst pause, ms | 106, 104, 59 | 87, 68, 69 |
| | end, ms | 216, 215, 212 | 296, 297, 290 |

- **The workloads' machine was short of processor time**, and `host.toml` follows that wait, so a cost of a tenth could hide there. The pause of `quiet-1g.toml` was 0.6 to 1.2 ms longer in each turn, though its ranges overlap.
- **The wait does not explain the zeros.** The least disturbed run took 16.3 s. The warm-up of bea16fcc took 5.6 s, so the figure varies widely.
- **The bound is the likely cause**, since it grows with the bytes that a path has carried, and zeros take few. It was not timed alone: the figures compare all 250 commits at once.
- **No domain had a local disk, checkpoints or UEFI variables**, which are what 8e066ea8 and 64a9708b concern.

## Lock first, guests' events and the destination's machine

4df14a72 in turn with 4f8810de, on an otherwise idle virtual machine of 32 EPYC cores: `decant-lab bench drain --contents real --mover decant --repeats 1`. Every page was right in all eight runs.

| | 4f8810de | 4df14a72 |
| --- | --- | --- |
| Drain, s | 7.53, 7.28, 7.24 | 7.75, 7.67, 7.62 |
| Median pause, ms | 44.1, 48.2, 48.1 | 48.4, 55.7, 59.0 |
| Worst pause, ms | 84.0, 60.9, 52.5 | 56.2, 69.8, 86.2 |
| Lost work, s | 0.62, 0.52, 0.96 | 0.70, 0.78, 0.67 |
| The warm-up's drain, s | 7.57 | 7.51, with 13 attempts for 12 moves |

So the drain is about 5% slower, and the pause about 7 ms longer. No change was timed by itself. By reading, the pause has 11 calls to libvirt on the destination where it had 9,
and the set-up examines the disks a second time and syncs a start blocker. The thirteenth attempt was not traced.
