# Growth, and uneven workloads

These are past runs, of two commits before 0.3.0. [The results](../docs/results.md) have the current figures.

    cargo build --release
    sudo scripts/growth 'size/*' 'streams/*' 'quiet/*' 'hot/*' 'more/*'

That takes about 20 minutes, needs Python 3, and wants 70 GiB for `size/32`. A cell is the median, with the worst run in brackets. Where a
case has several VMs, each run counts its worst. [The lab's guide](../docs/lab.md#the-report-of-run) defines the figures. Every run was `ok`, with TLS
on and every page checked.

All are from **one machine**, an idle virtual one with 32 Xeon cores, at commit `51d4a0a` and without receive steering, so do not compare them with [the results](../docs/results.md). Only the table of sizes is older: it is from `fa6fc92`, on 20 of its cores,
while the rest were busy with builds and tests. Fault p99 rests on few faults where a guest is quiet.

## Size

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
- The row for 32 GiB shows that other work. With the machine idle, three runs gave 1.05, 1.06 and 1.05, with pauses of at most 2.6 ms.

## Streams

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

## Fewer cores, and cold memory

`4-cores` holds each agent to four cores of its own; its guests keep all 32. `cold` is the lab's `--cold`: the destination gets memory that
this machine's hypervisor may have taken back, and that is slow to touch. On all cores and warm memory, `quiet` has a `wire_ratio` of 1.04 and `hot` of 1.09.

| case | runs | drain, s | `wire_ratio` | sent, GB | pause, ms | postcopy, s | lost work, s | fault p99, us |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| quiet/4-cores | 3 | 2.93 (2.95) | 1.07 (1.07) | 8.76 (8.81) | 2.1 (2.1) | 0.024 (0.025) | 0.00 (0.00) | 1742 (2060) |
| quiet/cold | 3 | 4.21 (4.59) | 1.53 (1.67) | 8.71 (8.75) | 2.6 (3.0) | 0.005 (0.006) | 0.00 (0.00) | 592 (679) |
| hot/4-cores | 3 | 3.27 (3.29) | 1.19 (1.20) | 9.09 (9.19) | 2.0 (2.0) | 0.541 (0.541) | 0.56 (0.58) | 927 (1631) |
| hot/cold | 3 | 3.90 (4.13) | 1.42 (1.50) | 9.06 (9.16) | 2.2 (2.5) | 0.299 (0.314) | 0.30 (0.32) | 287 (303) |

## Uneven guests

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
- With postcopy forbidden, `two-paused` keeps to its goal of 50 ms. The goal is a forecast, not a limit.

## Uneven networks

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
- In `slow-postcopy`, fault p99 is 3 ms.
- When a destination dies before the commit, its source waits 10 s for it to come back. The VM runs on meanwhile, and then goes elsewhere.
