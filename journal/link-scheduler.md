# One scheduler for the link

*This is the first release's design. [It has been replaced.](tcp-fills-the-link.md)*

Figures here are single runs made while tuning, on a busy 32-core Xeon unless they say EPYC, which was an idle machine.
[docs/results.md](../docs/results.md) has the medians.

## The problem

The baseline let every migration's streams write as fast as TCP allowed. On `host.toml` four migrations shared the link evenly, each guest
had four times as long to dirty what had been sent, and 32 GB went over the wire for 25.6 GB of memory. Faults queued behind bulk data:
p99 was 13 to 42 ms on `fault-storm` (EPYC, three runs).

## What we chose

- **A window for each destination**, in bytes sent and not yet acknowledged by the other agent. It needs no configured rate.
- **Strict order**: a guest that waits, then the oldest. Wire bytes on `host.toml` fell to about 27 GB.
- **Pacing only while a guest waits**, at just under the rate measured when the link had a queue. A ping on the control connection is the
  only signal. We did not use TCP's own round-trip time, which delayed acknowledgements inflate on a stream that is mostly idle.

## Wrong guesses, in order

1. *"A slow ping means a queue."* The first pacer cut its rate whenever three pings in a row were 150 us above the best. On a virtual
   machine, waking a thread alone takes 50 to 400 us. The rate ratcheted from 1,154 to 470 MB/s on a 10 Gbit link with no queue at all,
   and `overrun` lost 3.4 s of work against the baseline's 1.1 (EPYC). Now eight pings must agree; a small excess only waits out the
   queue; and only 1.5 ms lowers the capacity. `overrun` went to 1.06 of the wire limit with 1.4 s lost (EPYC).
2. *"Three milliseconds of slack fill any link."* On the EPYC a 512 KiB frame spends about that long in the two hosts, and the link ran at
   2.2 to 2.8 GB/s. The slack is now steered between 2 and 12 ms, for a queue of 2 ms. `hot` went from 1.28 to 1.16.
3. *"Any interval gives a rate."* In a 400-host rollout a sample was taken from a single zero marker, 397 bytes a second. The pacer charged
   one frame at that rate and the host sent nothing for five minutes. A sample now needs 128 KiB.
4. *"The idlest stream is a good enough choice."* Four streams at 10 Mbit/s were idle at the start of each round, got a batch each, and held
   up every round's end until a migration without postcopy gave up. A stream that was slow now rests for twenty times as long as it took.

## The lab's links reorder packets

`quiet` sends 8.88 GB for 8.59 GB of memory, where headers explain 8.67. The rest is TCP: 28,389 of 786,469 segments were sent again, and
28,284 came back as duplicates. A veth hands each packet to whichever core dequeued it, so packets overtake each other, and with a least
round trip of 5 us TCP's loss detection allows for none of that.

| tried | GB sent | `wire_ratio` |
| --- | --- | --- |
| cubic | 8.89, 8.89 | 1.12, 1.12 |
| BBR | 9.04, 9.11 | 1.11, 1.21 |
| reno | 8.94, 8.91 | 1.14, 1.11 |
| pacing all of precopy, so that no queue forms | 8.77, 8.70 | 1.10, 1.10 |
| the same, in three finer tunings | 8.78 to 8.87 | 1.07 to 1.10, against 1.09 and 1.10 unpaced |
| the kernel's pacing of each socket (4 GiB guest; 4.46 GB without) | 4.43 to 4.47 | 1.10 to 1.13, against 1.12 |
| 64 KiB receive buffers (the same guest) | 4.39, 4.37 | 1.34, 1.89 |

Pacing gives back in idle link about what it saves in duplicates, and would make all of precopy depend on the pings. We kept the window.
We also left the lab's links alone: changing the rig until the number is right would prove nothing. We took 1.035 to be this rig's floor, and were
wrong: [the reordering came from our sixteen writers](one-writer.md).

## What a simulated link showed

`link/scheduler/tests.rs` runs the scheduler against a fake clock and link, from 1 to 100 Gbit/s and with round trips up to 20 ms. It
found two flaws that the lab's totals had hidden.

**A burst when pacing ends.** Pacing empties the queue, so every path's slack crept up to 12 ms and every path looked clear. When a
postcopy ended, two flows let their whole windows go, and the simulated queue reached 25 ms. Now the slack is cut back, and a flow passes
only after three new pings. On `more/two-hot.toml` that made no difference that three runs could show (`wire_ratio` 1.08 before, 1.09 after).

**One pace for the whole link.** A guest in postcopy on a slow destination, beside a fast flow, still meets that destination's queue: 9 ms
in the simulation. We tried pacing at the slow path's rate whenever its queue was 1.5 ms longer than a faster path's (`517618a`). That cured the
simulation and did nothing in the lab: on `more/slow-postcopy.toml` fault p99 was 11.8 ms with it and 11.0 without (medians of three
alternating runs). It was taken out again. [The cure](urgent-path.md#a-slow-destination-beside-a-fast-one) lay elsewhere.
