# One leader for a zone

**Problem.** At 39a7c91, a rollout over 1,000 stand-ins called healthy hosts unreachable 458 times in 45 s. At 4,000 the leader lost its lease nine times in two minutes, and began no move.
Each report looked at every move, periodic work looked at every VM, and a takeover read etcd in quadratic time, all on the threads that timed the hosts and renewed the lease.

| option | cost |
| --- | --- |
| Cells, each with its controllers | They strand spare memory: three pools in 400 simulated hosts lengthened the night by 12%. |
| Longer timeouts | Not tried. Every real failure would be noticed later, and the square would remain. |
| **One leader, made incremental** | Chosen. |

## What each change gains

Figures marked † are single runs of 39a7c91 or of a prototype, on a machine at a load of 25 to 90. [The results](../docs/results.md#a-zone-of-stand-ins) have all changes together.

| change | by itself |
| --- | --- |
| A report settles only its own moves | At 1,000 hosts, slot to order fell from 15 s to 0.26, and 689 false alarms to none.† |
| Copies are indexed by name | The pass over all VMs that it replaces held the lock for 56 to 71% of the time.† |
| Lists come from a snapshot | `vm list` held the lock for 2 s at 160,000 VMs, and six lists raised 465 false alarms.† A page now takes 0.2 s, command included. |
| etcd's ranges are bounded | Loading 400,000 VMs fell from 249 s to 11.† |
| Followers keep the store | It takes that load out of a takeover, for 215 MiB in each follower at 4,000 hosts. Not timed alone. |
| Reports are paced | Three brief runs at 4,000 hosts, each beside one with `--released-agents`: 1.29, 1.34 and 1.43 cores, against 1.41, 1.45 and 1.55. The prototype had suggested that this was vital. It saves 8%. |
| Lanes, and a thread for the lease | A controller that is frozen for 7 s blames no host. Not timed alone. |
| The advice on unbelieved room is found once a plan | It was a pass over all hosts for each blocked one: up to 4% of the leader's samples. |

## What went wrong

- **A busy machine cannot run `scale`.** At a load of 80 to 120 on 32 cores, the stand-ins waited three times as long as they ran. Half of their time went to copying lists that had not changed, which they no longer do.
- **A whole run mostly waits for drains,** hence `--brief`. `--whole` is for what a night's history costs, and `--dry-run` for the forecast.

## At 10,000 hosts

Three runs on a quiet machine had 12, 165 and 6,057 false alarms, and 4,000 to 11,500 commands whose fencing token had expired. By reading: reports that waited for the fleet woke each other one by one, each behind all of the lane's I/O, and a refresh gave a host 3 s to get through its backlog.
They are now woken together, and a refresh waits while earlier reports keep coming. That was timed with eight lanes instead of four, and with both sizes side by side on one machine:

| hosts | false alarms | late commands | slot to order, p99 | takeover | cores |
| --- | --- | --- | --- | --- | --- |
| 4,000 | 0, 0 | 0, 0 | 1.7, 5.3 s | 12.0, 12.0 s | 1.44, 1.83 |
| 10,000 | 0, 0 | 7,249, 7,872 | 7, 25 s | 20.6, 20.1 s | 3.56, 3.61 |

A third pair had not ended after 200 s, and was stopped. The guess that more lanes would shorten a takeover was wrong, so there are four again.
Waking them together did not end the late commands either. The suspect was the fleet's lock, under which the planner, the overview and each poll for events still pass over every host.
A takeover cannot take less than 7 s while a rack is silent, 4 for the lease and 3 for the rack: 200 hosts take 7.3 to 7.7.

## Queues, and the silent rack

With four lanes, three brief runs at 4,000 hosts had takeovers of 8.8, 10.1 and 11.0 s. Five changes followed, from reading the code and from a profile of 1,000 hosts. They were timed only together, and not in turn with the old version. The last column is what the logs and the profile show of each.

| change | cause | what is known of it by itself |
| --- | --- | --- |
| A host that must wait for its dial gets a bare TCP connection at once | The silent rack's 3 s began with its turn, after the handshakes before it. | The rack is called unreachable 3.5 s after the lead is won at 4,000 hosts, and 6.0 s at 10,000. The floor is 3. |
| Moves start 16 at a time on a lane | The first step at 10,000 hosts orders 4,068 moves of six calls each. All went abreast, and each token was made before its call queued. | Not timed alone. With the next, late commands fell from over 7,000 to none. |
| A lane gives every second turn to commands, and takes in a host's ready reports together | Tokio gave other threads' tasks one turn in 31. A host got one report for each pass over the lane, and a token is dated from the last report taken in. | Not timed alone. |
| The registry and the restless names are hashed | Each VM of a first report searched trees of all VMs five times, under the lock. That would explain why eight lanes gained nothing. | Not timed alone. From the lead to the first order takes 3.6 s at 4,000 hosts, and 9.6 s at 10,000. |
| Our own certificate's signature is checked once | Each dial checked it again. P-384 headed the lanes' profile. | One of a dial's two checks of the authority's signature. |

Together, in one brief run of each size alone: a takeover of 7.8 s and a slot's p99 of 0.73 s at 4,000 hosts; 15.0 s and 3.9 s at 10,000. So the fleet's lock was a wrong guess for the late commands: the passes over every host are still there. They are the likely cause of the waits that remain at 10,000.

Two options were not built. A turn for each call, instead of each move, would still have all moves go abreast, and the first would start last. Dating a token from the best of many reports would make fencing rest on two clocks' drift over a longer time.

Those two runs peaked at 2,288 and 5,499 MiB. The new wait came between making the dial's future and boxing it, so that future became part of each connection's task, several times over: 230 KB a host. The wait now comes first.

Raising a host's write quota to pay for [stored events](events-from-outcomes.md) let a lying host write more than its test allows, and was taken back.

## The lanes starve at 10,000 hosts

The aim was a wait of 2 s for an order, and a takeover under 10 s. **Both were missed, and the first wave is worse than was recorded.** In five runs on an otherwise idle machine, two side by side, the rack that was cut off
had not been called unreachable after 50 to 100 s, when each was stopped. Eight lanes, a planner that rests less, and making an order's calls on its lane changed nothing. One run of d0e448f2 alone, at a load of 75, did the same, with 10,174 late commands. 2,500 hosts were fine at that load.

A lane's clock counts at most 250 ms for each pass through its backlog, so it all but stands still. Four seconds of the first wave, at a load of 45, show why there is a backlog:

| thread | running | waiting for a lock | waiting for a core | idle |
| --- | --- | --- | --- | --- |
| Each lane | 45% | 50% | 5% | none |
| The planner | 22% | | | |
| The two that make the views, together | 60% of one | | | |

So the fleet's lock is the limit after all. The views and the planner hold it for a tenth of a second each, one after another. A lane blocks on it for a millisecond at a time, and does no I/O meanwhile.
Its top symbols are those of tasks that are woken, and find the lock taken again. The overview costs most, in `best_copies` of the VMs that are moving.

One trial had the views take turns within a quarter of the time, and a lane wake 256 tasks at once. In the tests' build, at a load of 50 to 60, the rack was noticed after 54 s and the takeover took 17. That is no cure, and it was not merged.
The next section has the cure.

A takeover's CPU time, at 2,500 hosts, is 26% handshakes, 16% first reports under the lock, and 4% before the first dial.

## One queue for all reports

Timing each holder of the lock showed the cause. A lane took the lock once for each report, and lost its turn to every view and plan. Views ran on the two threads that also carry every order and etcd's answers.

Now a lane only reads and checks a report, and queues it. One thread waits for the lock, and takes in all that has come. However long the others hold it, each host gets a report in at each turn.
A lane does not wait for the result until the host's next report, so it wakes no crowd of tasks. The time that a report takes there still counts against its host's share.

All runs are `scale --hosts 10000 --brief` in a release build, with a raised priority, on a machine that other work kept at a load of 60 to 130. They were not made in turn, so only large differences mean anything.

| code | seed | load at the end | rack noticed after | late commands | slot to order, p99 | takeover |
| --- | --- | --- | --- | --- | --- | --- |
| Before (d0e448f2, above, at the usual priority) | | 75 | not in 50 s | 10,174 | | |
| The queue, hashed hosts and copies, one thread for views | 2, 3 | 66, 83 | 4.6, 4.5 s | 0, 0 | 10.4, 7.9 s | 11.8, 12.5 s |
| And eight lanes, a planner that rests less, a save with one wait fewer | 3 | 63 | 9.5 s | 0 | 5.4 s | 11.2 s |
| And small futures | 4 | 131 | 40 s | 8,058 | 9.0 s, of only 33 | 25.1 s |
| The same again | 4 | 88 | 10.5 s | 119 | 8.3 s | 14.5 s |

| change | what is known of it by itself |
| --- | --- |
| The queue | Reports kept coming in, in its one run alone. But it held the lock for 60 to 90% of the time, with a third of a core, and that run was stopped before the cut. |
| Hosts are hashed, and a host's copies are found by their keys | Comparing names had been 44% of the queue's samples. |
| One thread makes the views, and an order reads its counters from a copy | Not timed alone. An order had waited up to 2.4 s for the lock, and held a worker meanwhile. |
| The planner rests twice as long as it held the lock | It was four times as long as it had held it and waited for it: 1.3 to 2.5 s between plans. Now 1.3 to 1.7 s, at that load. |
| Eight lanes | Not timed alone. They had gained nothing while each waited for the lock. |
| An order's future is small | [On separate machines](four-thousand-agents.md#the-question-a-second-time), a first wave of 2,400 orders took 2.7 s to spawn, and 600 MiB. None had begun when the leader died 3 s in. Every call had room for a TLS handshake that only an error needs, and each wrapper doubled that. |

**Wrong on the way.** `saved` first read its count from that copy too. But a job of the queue answers before the copy is renewed, so a caller could have missed a change that it had just seen. Only an order's own save reads the copy.

**At a load of 131 the leader fell behind again.** No core was idle, and the controllers got 1.7 where they had taken 2.2, so we put it down to that. It blamed no healthy host, and caught up.
But we have not ruled out the eight lanes, which let twice as many moves start at once: at a load in the 80s, four lanes had no late command, and noticed the rack sooner.
Eight lanes keep up [on an idle machine](#on-an-idle-machine). Four have not been timed there with the queue.

**The aims of 2 s and 10 s were not met at that load.** What is left, from its profiles:

- A plan holds the lock for 0.25 s of CPU time, and an overview for 0.15 s. Half of the views' time is `best_copies` of the VMs that are moving.
- A takeover's first reports take 3 s under the lock, mostly in the index and the registry, which miss the cache for each of 400,000 VMs.
- A lane's clock still goes by the queue, so long plans slow it, and a silent host is noticed late. Only a refresh needs that. The wait for a report could go by the lane alone.
- Both ends ping a connection each second, which is as often as an idle host reports. A longer interval would spare the lanes, but notice a dead peer later.

## On an idle machine

`decant-lab scale --hosts 10000 --brief --json --seed 5`, in release builds, before the queue (f8d81c89c) and after it (3652d8f30). The runs were made in this order, on a virtual machine of 32 EPYC cores that ran nothing else.
Each was stopped after 162 s. *Stolen* is the time for which its cores together waited for those of its host. The rack's time is from the lab's line for the cut to its line for the kill.

| code | stolen | rack noticed after | late commands | slot to order, p99 | takeover | end |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 126 s | not in 31 s | | | | stopped |
| After | 6 s | 3.3 s | 0 | 2.49 s | 9.28 s | `ok` |
| Before | 212 s | not in 44 s | | | | stopped |
| After | 64 s | 4.4 s | | | under 26 s | stopped, 9 s after the rack was healed |
| Before | 14 s | not in 54 s | | | | stopped |
| After | 10 s | 4.1 s | 0 | 2.88 s | 9.68 s | `ok` |

No run logged a false alarm. The old leader starves on an idle machine too, and the new one does not. In the two whole runs, a takeover met its aim of 10 s by less than a second, and orders missed theirs of 2 s.
The slowest status took 1.3 and 1.8 s at p99, against 1.1 to 1.2 s in older runs of other seeds.

**The time limit was too short.** Adding the hosts takes over a minute, and a brief run goes on for at least 10 s after the healing, so the fourth run could not have ended in time. It was not repeated.
A stopped run gives no report, so the old leader's orders and takeover were not timed.

## A clock that stopped with the term

The independent check (`drains`, seed 945446) found a `vm migrate` that was never answered. Its leader had been deposed, and the request still waited for its hosts' next reports.
That wait is timed by the lane's clock, which only the term's own tasks advance. Every such wait of a request now ends with the term.

## 400 real agents

At 82c3b0f, in the tests' build, `soak rollout --hosts 400` was `ok` in its one run: 4,800 VMs, 166 s, 1.11 moves a VM, and all 3,686,400 pages right. The takeover took 6.2 s, and the controllers 0.4 cores.
