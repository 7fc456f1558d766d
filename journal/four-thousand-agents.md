# Four thousand real agents

## The question

[A zone of 4,000 hosts](one-leader.md) holds with stand-ins for agents, which move no memory and whose "power loss" is a flag. One machine of 32 cores holds only
[about 400 real agents](four-hundred-agents.md), and nothing has run on [separate machines](separate-machines.md) since the handover and the controller's core were rewritten.

**Does the zone hold with thousands of real agents and real moves, when machines lose power or are cut off at the peak?**

Sixty hosts on one machine gave the size. With five tiny guests, a host costs 0.016 cores at rest, 50 threads and 45 MiB. So 4,000 need 64 cores before anything moves, and 200,000 threads.
Twenty machines of 8 cores leave as much again for the moves and for slower processors. Three more run the controllers and etcd, and one records.

A second question needs only thirteen small machines: **does the rewritten handover keep its promises for busy guests, when kernels and clocks are really separate?**

## The answer

Pages and copies held, and three answers were wrong. [The results](../docs/results-multi-host.md) have the second night and the soak. All three runs took 107 core-hours.
None was repeated on the final code, so the third fix below has run only in its tests.

| night | commit | busy cores of a machine's 8 | patched | moves | VMs whose pages were all right | takeovers, to the first order | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | ce84e85 | 6.0 | 3,760 | 20,965 | all 17,060 that lived | 8.6, 9.8 s | Failed, by the lab's fault |
| 2 | 72f43dc | 3.5 | 3,762 | 21,277 | all 17,078 that lived | 10.8, 11.6 s | No violation |

The first failed as "never became idle": a host of the last wave that never returned had not yet been silent for long enough to count as dead. Checked again with a list of VMs taken afterwards,
it had no other violation. The lab now waits for such a host.

## What was wrong

The checker found none of these. Reading its record did.

1. **Ten dead VMs were `running` again.** Their host had come back empty, but that was known only from its report, and the next leader never heard it. The loss is now stored, at one write for each VM.
2. **Sixty moves had no end, in the events or the report.** The clue was that exactly 1,000 unsent orders were called cancelled. That is the length of the history, and the leader had died with over 2,000.
   A new leader's history is now longer by what it inherits unsettled. Never dropping an untold move would have left no bound. In the second night, the report had all 24,377 moves that were ever listed.
3. **The longest downtime was 42 s, for a guest that was paused for 0.4 s.** A source counts until it hears of the resume, and this one was cut off just after its commit. Always using both hosts' timelines would make every figure
   depend on their clocks. But the destination starts first, so they bound the pause whatever the skew. A measurement over a second past that bound now gives way. The agent's own log and metric still have the long figure.

## Wrong guesses

- We sized the machines from one machine's costs, and the guests' wake-ups cost far more there: 5.1 cores at rest, for 3.2 expected. Agents stood still for many seconds, and two hosts missed their patch timeout.
  The same steps in a tenth of the wake-ups took 2.4.
- We expected that to end the false alarms. But a machine that comes back empty has its 200 hosts patched together, and then got 889 moves in 17 s. Over 800 threads waited on memory maps' locks, and a sampler of them missed
  more than a minute. We take that for the price of 200 hosts on 8 cores, and did not find who held the locks.

## What is left

- A takeover is 4 to 7 s until another leads, and 4 to 6 s more until its first order.
- 381 moves stayed in doubt, 38 of them with neither host on a machine that lost its power. We did not trace those 38; an unsent order is settled only if neither host has rebooted since, even for its patch.
- The lab's operator destroys held copies, so we did not try `vm resolve` on the VMs that were paused in a handover to a dead machine. `vm destroy` answered that the VM may be on a silent host, and did not say that it had killed the held copy.
- A VM that is `unknown` names each of 200 silent hosts, in 2 KB.
- One source gave its cause as "silent for 0ns", for a move that had completed.
- Booting 20,000 VMs ran at about 100 a second.

## The question, a second time

Since those nights, reports reach the fleet [by a queue](one-leader.md#one-queue-for-all-reports), each move's order is stored, and a rollout is meant to end within the hour, at about 50 moves a second.
Stand-ins cannot show what real agents do with a move whose leader or peer is lost, and one machine holds only 400 real ones.

**Does one leader keep up the hour's rate of moves with 4,000 real agents, through its own loss and a rack's at the peak, and leave no move in doubt between living hosts?**

It needs the same 24 machines as before, for one night. `decant-lab scale --hosts 4000` had passed on one machine just before.

**Yes, in its one run,** which took about 65 core-hours. [The results](../docs/results-multi-host.md#the-night) have it. It showed no wrong answer.

| night | commit | time | moves completed; given up; in doubt | in doubt, with both hosts' power on | to the first order | p99 of `/v2/overview` | controllers' cores | false alarms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 72f43dc | 316 s | 21,277; 2,719; 381 | 38 | 10.8, 11.6 s; 12.3 s after all three had lost their power | 1.6 s | 1.4 | 114 |
| 3 | 10bb1d4c, and the queue | 419 s | 21,701; 3,268; 120 | 0 | 8.1, 8.6 s | 0.38 s | 1.8 | 180 |

The nights are not alike. The second lost three machines of hosts, and once all of etcd; the third lost two. The third's takeovers are from the start of each fault to the new leader's log.
Timed as the second's were, from the recorder's last answer, they are 11.8 and 8.7 s.

- **The rollout stood still for 90 s,** from 100 s in. Twenty-five patched hosts had died with their rack, which looks like a bad kernel until they have been silent for that long. A rack that is silent as a whole, unpatched hosts too, could be told apart. That was not built.
- **The agents' machines set the pace, not the leader.** The five whose samples we read were out of cores in most waves, with hundreds of threads ready to run. We put the false alarms down to that, and did not trace them one by one.
- **2,283 moves were cancelled unsent,** nearly all that the first leader had ordered in its last 3 s. Its log showed why: it spent 2.7 s of those on spawning their tasks, [which is fixed](one-leader.md#one-queue-for-all-reports). Sixty-seven were refused for an expired token.
- Not traced: three moves from one starved machine failed with "the VMM could not pause: Broken pipe", and seven gave their silence as 1 s. Their VMs stayed, and read all their pages right.
- The checker replays on one core, and took five minutes. The other machines can be let go before that.
