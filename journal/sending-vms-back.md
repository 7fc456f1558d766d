# Sending VMs back, and spreading them

## The problem

In an operator's trial a rollout turned 2/4/2/1 VMs into 2/2/0/5. In the simulated zone the median host ends 100% full, and over 5% of the hosts empty. So going back is a permutation with almost no free place.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| The command makes the moves | It dies with its terminal, and neither the API nor the page has it. |
| A *home* in each VM's record | It needs rules for when a home changes, and the [history of moves](the-morning-report.md) has the answer for any time. |
| Store the plan | 150,000 records, which every new VM and failure outdates. |
| Plan afresh at each step, as drains do | One plan of the zone takes 285 ms, and steps come several times a second. |
| **Store the goal. Plan once for each leader, and again when that plan is spent** | Chosen. A step looks only at the next move to each host, and checks it by the drains' own rules. |

The moves to one host keep the plan's order. Otherwise a later one could take the room of an earlier one on which it depends.
A *detour* is planned only if it lets another VM return at once, and once for each VM, so a plan ends. A move that only one host reports is ignored, or a host could claim to be any VM's origin.

## Figures

One run each. The simulated zones have VMs coming and going, hosts that never return, and the uplinks' limit; the simulator was patched to go on after its rollout. Plans are in CPU time, all of it under the fleet's lock.

| fleet | `back`: plan, moves, time | VMs that could not | `spread` instead: plan, moves |
| --- | --- | --- | --- |
| Simulated, 4,000 hosts, seed 31 | 285 ms, 149,975, 126 min | 7,615 | 83 ms, 5,075 |
| Simulated, 400 hosts, seed 32 | 26 ms, 15,098, 89 min | 754 | 10 ms, 499 |
| The same with 5% spare, seed 33 | 26 ms, 14,848, 98 min | 1,246 | 30 ms, 249 |
| 1,000 stand-ins at speed 8, leader killed half way | 39,995 moves, 482 s | 0 | |
| 4,000 stand-ins of 12 VMs at speed 4, the same | 47,996 moves, 360 s | 0 | |

With the stand-ins no VM is created and every host returns. In the zone a tenth of the VMs are new by the morning, and they stay where they were put.
In the last run no host was falsely called unreachable, the slowest status took 1.4 s, the slowest takeover 11.7 s, and a controller peaked at 1,619 MiB, at a load of 73.
A spread after `back` took the 400 hosts from 55-100% full to 88-93%, and the 4,000 from 57-100% to 79-96%.

## What went wrong

- **A spread overfilled small hosts.** Any move that brought two shares closer counted, and 100% and 0% are further apart than 50% and 133%. A property test found it in 44 cases. The check at the start kept the move from happening.
- **A spread's exit code was wrong both ways.** If every move failed, the last plan was empty, which passed for success. In the zone it ran out of plans with 27 moves left, since VMs kept coming, which passed for failure. It now names the VMs whose moves failed.
- **The way back is slower than its limit.** 3,100 TiB over 400 links is 45 minutes. In the second half it often had fewer than 50 moves under way, and at times one. The likely cause is that a detour is planned only when nothing else can go, so that long chains hang on each. That was left: more detours are more moves.
