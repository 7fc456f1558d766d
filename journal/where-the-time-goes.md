# Where the time goes

## One host with local disks

**The run.** `decant-lab bench drain --disks-gib 12 --timeline`, on an otherwise idle virtual machine with 32 EPYC cores. Fifteen KVM domains that `virsh` started leave for three hosts, over 25 Gbit/s with TLS.
Twelve have 1 to 8 GiB of random memory, and dirty up to 2 GB/s. All have a raw local disk, of 0.2 to 3.6 GiB, and three write to theirs. Every page and block was right.
**What was scaled:** the RAM is a sixteenth of a real host's, and the disks far less. All four hosts' disks are on one ext4, on one virtual disk, which so carries both the reads and the writes. The three destinations share eight cores.

**The limit** is the larger of the link's time for the data, 12.3 s, and the storage's own time for a bare copy of the disks, which each run measures: 9 to 12 s.

### Before, at 9933810e

One run of each. A first run of decant's, on the cold machine, was cut off after 200 s, and its log was not kept.

| moves, in s | decant: half | 90% | the last | virsh: half | 90% | the last |
| --- | --- | --- | --- | --- | --- | --- |
| Started | 33.6 | 38.6 | 39.5 | 0.0 | 10.7 | 10.7 |
| Paused | 37.5 | 41.2 | 42.3 | 17.2 | 30.2 | 32.3 |
| Ended | 37.6 | 41.3 | **42.4** | 17.9 | 30.8 | **32.6** |
| A pause, ms | 85 | 119 | 140 | 245 | 404 | 448 |

| until 90% had ended | the link | the source's cores | a destination's | the storage | the worst guest's lost work |
| --- | --- | --- | --- | --- | --- |
| decant | 31% | 36% | 25% | 30% | 7.2 s |
| virsh | 44% | 58% | 57% | 30% | 30.1 s |

**decant took 3.5 times the limit, and nothing was busy.** The tail is 1 s. The time goes at the start: half of the moves waited 33 s for the first ones, whose disks were copied at a third of the storage's rate.
So the requests to the storage come first, and then how the disks of one move overlap with the RAM of another.

### After, at 3119ebcc

One run, while the machine's own host was busy: its vCPUs waited about 120 s in all, against 21 above. The storage needed 8.4 s.

| moves, in s | half | 90% | the last |
| --- | --- | --- | --- |
| Started | 26.5 | 35.1 | 37.1 |
| Paused | 33.4 | 37.0 | 37.8 |
| Ended | 33.6 | 37.1 | **37.9** |
| A pause, ms | 141 | 289 | 752 |

Until 90% had ended, the link was 35% full, the source's cores 27%, a destination's 17%, and the storage 23%. The worst guest lost 25.8 s of work.
A run with only the larger requests, on a host as busy, took 40.2 s, and its worst guest lost 18.5.

**So the main job has hardly gained, at 3.1 times the limit, and its writing guests lose more.** The first four moves, three of them the writers', take 21 to 25 s for 7.6 GiB of disks, and the other eleven wait for their places.
The last ones were last because they waited for those. Why the storage stays at a quarter of its rate was not traced. The bare copy has no small writes beside it, so the limit may be too low.

## A rollout of 400 hosts

**The question that one machine cannot answer.** When 400 hosts each have a link and a processor of their own, what does a rollout wait for: the links, the processors, the spare memory, or the controller?
On one machine the hosts share their cores, so only stand-ins and a model have been timed at that size.

**The run.** 400 virtual machines of one core and 4 GiB, and one controller with its own store on a machine of eight cores, at d0e448f2, by [`scripts/time-spent`](../docs/multi-host.md#where-a-rollouts-time-goes). One run.
The number of hosts and VMs is Kestrel's: 4,800 VMs, twelve to a host, with 10% spare on each host, and two hosts that never return. **The memory is not:** no machine here holds 512 GB.
It is 1/400 of that (1,280 MiB in VMs of 10 to 320 MiB, none of which compresses), on links of 250 Mbit/s, and a reboot takes 15 s. So each time is about a quarter of the real one, but a move's fixed costs are not.
The guests are the lab's programs, not libvirt's domains. Traffic went through tunnels that use the machines' own cores, and their processors were mixed. The checker replayed 19 billion reads, and found no wrong page and no second copy.

**It took 791 s. The limit is 579 s,** so that is 1.37 times the limit.
The spare memory, 57,600 MiB, is what is scarce: it lets 40 hosts be out at once. So there are ten turns, each of the 42.9 s that a link needs for 1,280 MiB, and 15 s away.

| hosts, in s | half | 90% | the last |
| --- | --- | --- | --- |
| Taken out, at | 343 | 661 | 728 |
| Drained, at | 391 | 709 | 774 |
| Back, at | 407 | 726 | 791 |
| A drain takes | 49.7 | 53.8 | 104.3 |
| From drained to back | 16.4 | 16.8 | 17.1 |

| single requests | median | p99 | worst |
| --- | --- | --- | --- |
| A move, s (5,520; none failed) | 11.8 | 43.5 | 93.5 |
| Its pause, ms | 14.2 | 117 | 378 |
| `GET /v2/overview`, ms | 4.1 | 16 | 43 |

| until 90% are back | hosts, on average | computing | of which decant | sending | receiving | on disk |
| --- | --- | --- | --- | --- | --- | --- |
| Waiting for room, before its turn | 177.9 | 19% | 1% | 0% | 0% | 1% |
| Patched, and idle | 148.4 | 21% | 1% | 0% | 0% | 1% |
| Receiving | 36.7 | 48% | 13% | 1% | 70% | 1% |
| Draining, with a move under way | 27.0 | 65% | 20% | 93% | 1% | 1% |
| Away, or being checked | 8.4 | 3% | 1% | 0% | 0% | 0% |
| Sending, to make room | 1.0 | 61% | 17% | 77% | 1% | 1% |
| Never returns | 0.5 | | | | | |
| Draining, and waiting for an order | 0.1 | 32% | 9% | 14% | 0% | 1% |

Sending and receiving are shares of the link. The idle hosts' computing is their guests', and the tunnel's. The controller used 0.6 of a core.

**The tail** is 65 s, which is one turn. The last tenth were last because they waited for others: they were taken out at 676 s, and drained in 49 s (52 at worst), against 50 for the rest. None had a fault or more work.
The two slowest drains, of over 100 s, were in the first turn.

**So the hosts mostly waited, and for room.** A draining host's link is 93% full, and the controller holds nobody up.

| what stands between the run and the limit | factor | evidence |
| --- | --- | --- |
| Fewer hosts are out than the room allows | 1.14 | 35.4 against 40.4. |
| Hosts are filled before their turn | 1.08 | The middle drain carried 1,424 MiB, not 1,280. |
| The last turn is not full; a drain's own overhead; the checks | 1.11 | The remainder. A drain takes 1.04 of its bytes' time, and a return 1.4 s more than the reboot. |

**A wrong guess.** We first put the limit at 339 s, since a draining host is on average half empty, and meant to book room only as each move needs it. But a host that comes back empty fills at one link's rate too.
So while a source's room comes free, as much waits at its destination, whoever has booked it. Only faster moves shorten the turn.

**A wrong start.** With the links capped outside the hosts, and no queue in their own qdisc, one source put 1.41 times the cap on its interface, and took 70 s for 43 s of bytes. Its scheduler took every path for a slow one, and ran twelve moves side by side.
The run above has a `tbf` on each host, as a real card has a queue. A host behind a policer may meet the same; that was seen once, and not traced.
