# Timing a drain: small VMs as probes, and a move that may be redirected

The rules below for shared readings, paths that were never full, and a hot VM's wait went when the engine began to judge each path by [one trial](one-trial.md).

## The problem

`host-uneven` drained at 3.41 times the wire limit, and its hot VM lost 5.5 s of work. The planner sent the biggest VM to the roomiest host, whose link was the slowest.
It knew no path's rate and no guest's dirty rate, and the first drain of a fresh fleet has no history to go by.

## How to learn a path's rate

The figures are from the fleet's simulator (`simulator/drain_tests.rs`): the real state machine, over a fluid model of the links. The last four columns each have 42 to 50 drawn fleets, and give the mean and the worst of
the drain's time over a lower bound that is loose where room is tight. The first three give the time over the wire's. The rows are one planner with parts switched off, so no loser was committed.

| | `host-uneven` | one huge VM | a path turns slow | roomy | tight | many destinations | three VMs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No rates | 4.23 | 8.33 | 8.84 | 1.45, 3.06 | 1.50, 5.76 | 1.62, 4.05 | 3.00, 11.49 |
| Small VMs first, as probes | 1.17 | 8.33 | 11.75 | 1.12, 2.47 | 1.31, 3.31 | 1.17, 2.26 | 1.98, 7.73 |
| Cancel a misplaced move | 4.23 | 1.01 | 1.27 | 1.11, 1.96 | 1.34, 5.76 | 1.08, 1.37 | 1.24, 2.93 |
| **Both** | 1.17 | 1.01 | 1.15 | 1.10, 2.28 | 1.30, 3.31 | 1.07, 1.29 | 1.25, 3.10 |
| Every rate known beforehand | 1.16 | 1.00 | 1.27 | 1.09, 2.16 | 1.20, 2.88 | 1.05, 1.13 | 1.06, 1.39 |

Probes alone fail when there are few VMs, or a path changes. Redirects alone fail when room is short: by the time that the hot VM is known to be misplaced, others have the fast host's room.
Together they also cancel less: 77 moves in 192 drains, against 167.

An active probe between agents was not built. The last row is the most that it could give, before its own cost: little, except with three VMs or tight room. It would need a new lane on the stream port, with its own
authorisation, and would not notice a path that changes during the drain. Rates are remembered for each pair of hosts, not for each host, since one reading cannot tell which end was slow.

The price of not knowing: a long move from a fresh source with no small VMs is cancelled once even if all links are equal, since one path's rate does not show whether another is faster.

## How to learn a dirty rate

Tracking a guest splits its huge mappings, so that cannot be done to every VM just in case. A VMM's CPU time is free to read, but is no rate. The agent instead hashes up to 512 pages of each guest twice a second,
through the RAM file. That also finds the share of zeros. It reads low for a small hot set, and misses one under a 512th of memory. We did not measure the other two.

## What went wrong

- **Two slow paths agreed, and passed for the link's rate.** The big VMs then left while the fast path's probe was still under way. They now wait for every probe that has started.
- **A redirected VM went straight back**, four times, since the next plan found the room that it had just freed. The host that it left is now its last choice.
- **With real agents, the fast path read as the slowest.** It ran beside three slow ones, and its rate was only TCP's share of the link. The engine now reports no rate for such a path, and the planner takes a path that the source could never fill for a fast one.
- **A first sample read three times too high**, on a shaper's burst. The engine now waits for three.
- **The hot VM had the fast path and still did not converge**, since the slow paths took most of the link during its last rounds. It now starts when they will end within its first round.
- **Eight equal slow paths were used four at a time**, since none looked slower than the others: 2.07 times the wire limit. A measured path is now never left idle.

## With real agents

Single runs on a machine with a load average of 40 to 100 on 32 cores. `host-uneven` at an eighth of its sizes and rates took 1.13, 1.22 and 1.13 times the wire limit, and its hot VM lost 0.25, 0.04 and 0.00 s.
At full size the agents were starved of CPU, and two runs took 1.63 and 2.66. In the first, three of the four probes ended with no reading. In the second the hot VM went to the 8 Gbit host, and the fast host's room was given away.
So a source that cannot fill its paths may misplace a VM. `workloads/more/path-turns-slow.toml` was redirected 2.7 s after its fault.
