# The checks from outside at 97772a54, and after its fixes

Five testers who wrote none of the code ran these at a load of 50 to 130.

| tester of | what held | found |
| --- | --- | --- |
| A record of requests | 548 moves of domains under 213 faults, 20 of them power cuts, had no wrong page, wrong block or second copy. All 93 routes kept their roles and their largest bodies. Eight rollouts and three drains held. | RD1 to RD7 |
| The connectors | 50 moves under cuts and resets, 108 with hard reboots, and 24 in which both hosts lost power. | CN1 to CN7 |
| The operator's tools | A `state_dir` that was put back, in 16 ways. Three runs in which controllers of two releases took turns. | MX1 to MX6 |
| The fixes of disks, at ee6b7d33 | Round trips of whole and top copies, also with a host of 0.2.0; of flash and `<varstore>`; and LT3, LT5 and LT6. | CH1 to CH7 |
| The fixes of passed-on calls, at ee6b7d33 | Short forced moves, with and without `--p2p`. A hang-up, or the proxy's death, cancelled the move. | CA1 to CA5 |

The record judged 102 promises: 93 held, many only in part, and 9 were broken. It ran on Debian 13 alone, with no full disk, TPM, checkpoint or canary.
It also saw 48 of one host's refusals reach the audit trail, where the docs say 20: those in flight together all count as early.
