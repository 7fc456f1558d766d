# Separate machines

Until now every host shared one kernel and one clock, and so did the checker. [The results](../docs/results-multi-host.md) have the figures, and
[the guide](../docs/multi-host.md) says how to repeat the runs.

## A checker with no common clock

The lab's guest checks pages against a ledger that all its copies map, so it cannot leave the machine. The inquest's guest judged nothing and wrote
down every read, which could, but at a line a read. The night at 400 machines made 1.4 billion reads.

| option | why not, or why |
| --- | --- |
| Carry the ledger in the device state | It grows with memory, so it would lengthen the pause, and it rides on the thing under test. |
| Log every read | A line of some 60 bytes each would be about 80 GB for that night. |
| **A seeded script, and a running digest of the reads** | The judge replays the seed. That night's records were 329 MB, and judging them took under half a minute. A later note vouches for all earlier reads, so a lost diary hides no wrong page unless the VM dies too. |

The price is that a wrong read is placed only between two notes. On one machine each step is still noted, so there it names the page.

Turns in the device state show a fork with no clock. But "drained" and "lost" are claims about a moment, so they need an order between an operator's
answers and a guest's steps. Logical clocks give none across a partition, which is when it matters. So the recorder bounds each host's monotonic clock by
round trips, and a claim counts as false only if it is false throughout the bounds. They were 2 to 3 ms either way, and under 10 ms after the longest silence.
Clocks that were set wrong by up to two hours made no difference to them.

Nobody tells the judge of faults. A plan's times would be on yet another clock, and a fault that was planned but missed would excuse a loss.
It takes the recorder's own view: a new power token, a new disk, a silence.

## What broke

No run showed a wrong page, a second copy, a false status or a loss without excuse. These cost time or capacity, and the last failed its run:

1. **A new leader failed hosts that were patching.** The time of the handover was in the store, by the old leader's clock. With the new one's half an hour
   ahead, two hosts were failed and left cordoned, one 0.1 s and one 3 s into its term. With a clock behind, a dead host would have kept its turn that much longer.
   Each leader now counts the timeout from when it first sees the host, and all its waits by a clock that setting the time does not move. The price is that a
   change of leader can double the wait. The first half has a test; the second has none, since a test may not set its machine's clock.
2. **A VM that booted by a slow clock could be barred from hosts for good.** Its first epoch is the time of boot, and hosts remember the epochs of an earlier VM of the
   same name. We found this by reading, and no run met it: it needs a controller that has not heard of the old moves, and in these runs hosts rebooted,
   and so forgot, every minute. Hosts now report their highest epoch, and an attempt starts above its destination's.
3. **Postcopy used half of a slow link.** On the first pair of machines, precopy reached iperf3's rate in two runs of three, and postcopy 46 to 57% of it.
   See [the scheduler](link-scheduler.md) and [the urgent path](urgent-path.md) for what changed. We never drew that path again, so the later figures are from a capped one.
4. **The recorder counted a freeze up to a hundred times or so,** once for each question that had queued at the frozen host: 1,109 faults in the first run, for 34 dealt to hosts.
   Its count of moves that a fault met also took in attempts that a new leader never heard of. Neither bears on a verdict.
5. **The fix for the first was incomplete.** An abort still judged the timeout by the time of day, and run 4 failed a host 3 s into its patching. An abort now judges nothing.
6. **Two agents in nine stopped sending bulk frames, for five minutes and more** (run 5), so their moves stayed in precopy and the fleet never came to rest. Answers to faults had
   just been made to count against the pace. Where a cut had left the pace low, they outran it, and the debt stopped the bulk streams; so every page came by a fault, which added to the debt,
   which outlived the move. That debt is now at most 20 ms. Our first guess was a long ping taken for a queue, and the test was rerun on that for three minutes before the code refuted it. The clue was
   that moves forced into postcopy still finished, in 10 s. We never saw the debt itself: the cause is from the logs and the code, and a test of the scheduler holds the bound.
   Run 7, with the same seeds and faults, was clean; but seeds do not fix timing, so that is one run of evidence.

## Wrong guesses

- We expected the cut-off leader to be the trouble, since it had never been tried. Cut off from everything, it gave up the lead in 4 to 5 s. Cut off from the
  hosts alone, it took 13. Nothing that it said was false.
- We expected a follower's absence to cost nothing. But the leader lost its lease three times, about 5 s after a cut-off member of etcd came back, and nobody led for 5 to 7 s.
  With etcd's `--pre-vote`, run 4 cut off a member eight times and that never happened.
- We expected 400 machines to be slower than 40. The night took 187 s against 182, since the same share of hosts is out at once.
- The first fault run had operators cancel about a fifth of all moves. Each cancel bars its VM from a rollout for a minute, so six rollouts took 14 minutes.
  Without them, 18 took seven and a half.

## Filling the link

The old pacing could hold a source at 1 to 5% of its link for minutes, with no fault. To try the new link we kept eight moves going among eight hosts, and read each agent's
count of bytes five times a second. That collapse is gone: the longest of 1,982 moves took 54 s. But [the bar](past-results.md#link-use-with-no-faults) is missed, for spells of up to 17 s.

- **What to compare with.** One pair's iperf3 overrates a host that also receives, since the tunnel takes its cores: 3.5 Gbit/s alone, and 1.5 to 2.7 among eight transfers. So iperf3 runs in the
  moves' own pattern. One idle pair also fell from 3.5 to 1.7 Gbit/s within a quarter of an hour, with CUBIC and BBR alike, so a pair's moves take turns with iperf3.
- **A bug.** On the capped path 4 of 106 moves failed, "silent for 1s", 25 ms after their pause. The first ping waits up to a second for the streams to connect, that wait counted as silence, and a move that
  was forced into postcopy then paused with its timeout already spent. A guest is no longer paused during a silence. The test failed before the fix, and none of the next 376 capped moves did.
- **A wrong guess.** The first dips were flat, at about 560 Mbit/s, so we blamed a stale capacity. A trial build could switch modes as it ran. Uncapped, for 50 s each, the least window was 520 Mbit/s as built, 727 with no pacing,
  and 903 when it measured again every 400 ms; the median fault p99 was 57, 230 and 70 ms. That looked like a fix. But the trace put the worst dip mostly in plain TCP, and on the capped path measuring again did not help
  (a least window of 57 Mbit/s against 66, over 70 s each). We left it out.
- **Still open.** All but one of the 38 capped spells had several sources on one destination, which no source's scheduler can see. Plain TCP shares that case far more evenly. We suspect that a paced source
  gives way to the others, or that resting and replacing slow streams (299 were replaced) costs it its share. Neither is tested alone.
  After 6c15117 and 7b900ef, which touch both, a run of four minutes had 0.6% of its windows under a quarter, against 6.4%. It replaced more streams (401), and its faults waited longer.

## What is left

- A move that an operator asks for pays no heed to the room that a rollout has booked. Under constant such moves, one host waited 160 s for its turn; we did not
  prove that this was why.
- An agent forgot its oldest migrations by the time of day at which they began. After its clock is set back, it forgot the newest first, until [K35](bug-k35-moves-forgotten-by-the-clock.md) was fixed.
- A dead host's VMs are listed as `running`, with a word of doubt, until the host is removed.
- Agents were not killed alone here, and no disk was shared. Those are tested on one machine only.
