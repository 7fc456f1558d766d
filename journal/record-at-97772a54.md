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
It also saw 48 of one host's refusals reach the audit trail, where the docs said 20: those in flight together all count as early.

## The same record at 7dc3fc3b, after the last fix

The first tester's recorder and checker ran again, unchanged, on seed 731905. No tester read the result.
The controller's record, the API, the rollouts, two profiles of the history and the outsider's `all`, `storm` and `silences` held. The proxy's record had 48 moves under 16 faults, and four breaches:

- A suspend in the pause of a passed-on call was undone, which is A13.
- [RD8](bug-rd8-forced-guest-stays-paused.md), twice.
- One "lost" VM was the harness's doing. It had pressed the power button of that paused guest, which shut down once it was resumed.

At 0954467c, 120 of the 128 scripts of the round's first finds ended with OK. CO4 and CO5 showed their bugs, and those of A14, F22 and PX7 failed their set-ups, since decant refuses sooner than they expect.

At 7dc3fc3b `make demo` passed, `vm check` gave the engine 28 of the 31 domains, and a million simulated runs from seed 545636940538 broke no promise.
`make openstack` made its 20 moves, and then failed at a load of 60: Nova's scheduler found no host for the next server. That was not traced. With one move in place of 20, it passed, with both moves of a local disk. Its drains were not run.

At edb094b3 a sixth tester ran variants against the fixes of GU1 to GU4, GU10, GU11 and L4, and the first scripts of GU5, GU9 and LA2. That found GD1 to GD3.
