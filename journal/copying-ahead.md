# Copying ahead

## The problem

400 hosts with local disks of ten times their RAM, a third full, took 386 minutes to patch, against an aim of 60. Even at the link's speed the disks are four fifths of the bytes. They must cross before the night.

A seed is of use only on the host that its VM then goes to. The planner chose that host at the last moment, and with a tenth of spare memory it is one that is full by day, and is emptied ten minutes before.

All figures are simulated minutes for 400 hosts that are away for 60 s, two of them for good, on seeds 1 to 3. They were fed a disk ratio of 1.2 and 5% of stale data, and the floor is 43.6. [The results](../docs/results.md#a-zone-in-a-night) have fresh seeds and the measured ratios.

## The options

| | verdict |
| --- | --- |
| Seed each VM on several hosts, and choose at night | Rejected by arithmetic. A turn fills one host of 400, so a useful choice takes many times the space. |
| Every VM goes out and comes back to its old disk | Rejected by arithmetic: two moves a VM doubles the night. |
| Replay the dry run's list of moves | It has no answer to a host that never returns, and each such host has up to ten lined up behind it. |
| **An itinerary that is stored, and mended every few seconds** | Taken. The ordinary planner is played in waves, so every rule of placement holds with no second planner. |

The 13% of VMs that move twice need no second seed by day. Only a fifth of the links are in use at any time of the night, so each is seeded once it has moved.

## What each change gained

| | at 5 Gbit/s a host | at 25 |
| --- | --- | --- |
| Waves with no time in them; a broken turn takes any room | 69, 82, 69 | 64, 79, 61 |
| Waves that know when each host is back; the late may take others' room; a VM waits for its leg | 64, 68, 75 | 64, 57, 66 |
| Gaps are gathered only in the first wave; seeds may go to draining hosts | 58, 63, 60 | 50, 54, 56 |
| As many urgent seeds as there are hosts out have no limit | 49, 54, 52 | |

- **The night is its slowest chain.** Each host waits for the one that it fills, so one that must copy its disks in its moves, for 11 minutes, delays all behind it. With no host lost, seed 2 took 86 minutes. So the plan estimates each host's return, and moves the ends of long chains to those that finish early.
- **A wrong guess: that any gain is worth a change.** Hosts then hopped between chains at every plan, and lost their seeds each time. Now only a host that would end the night a whole wave late is moved.
- **One deviation bred hundreds.** A VM that could not take its leg for a moment took another turn's room, whose VMs were then put in gaps, by evictions: 400 legs changed in a plan. Now it waits, and in the night nothing is evicted to mend a turn. Seed 2, with no host lost, went from 61 to 50.
- **Gathering gaps ties the fleet together.** One such turn in the fifth wave touched dozens of hosts, and waited for a chain behind a dead host: 14 hosts were out, not 37. Doing without those turns costs two places of 39, and with 5% of spare memory two of 18.
- **Order was first kept only on unpatched hosts.** Then the itinerary of a fleet at rest changed when it was planned again. Turns are now ordered like readers and writers: any that takes VMs from a host against any other that touches it.
- **A host is given up for the plan long before it is for the rollout,** which waits ten minutes at least. Being wrong costs only seeds.

**It rests on the disks' speed,** since a host that dies late leaves no time for new seeds. With the ratio of 2.7 that an overloaded machine gave, and 2.4% of stale data, the fresh seeds took 61, 59 and 72 minutes, and with 5 minutes away 128, 97 and 120: four misses in six.

Seeds in the model take their bandwidth before any move, which is worse than a real source's scheduler. Keeping them fresh takes none, which is better.

## Who keeps what

The store has the terms and the turns, and agents have the seeds. An order's ID begins with a number that is drawn for the terms, so any leader sees from the reports alone which orders to repeat. It drops every seed that no turn wants, so a cancel needs no record of its own.

A plan takes about 60 ms for 400 hosts, under the controller's lock, every 10 s. A zone with local disks has not been tuned for.

## What `host clean` takes for proof

That the guest runs is none. After a move that lost it, a tenant may make it anew or restore it under the same UUID, and the old disk is then its newest copy. The controller's history is none either, since it cannot see a restore.
[The way back](keeping-seeds.md) had the same question, and its answer is used: the guest's host shows the completed moves that have brought its very file, and the old disk's move must be among them. That is now noted for every copied disk.
