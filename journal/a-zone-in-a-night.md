# A zone in a night

## The problem

At 39a7c91 the planner knew only memory, and its simulated night had like hosts and no racks. With three CPU generations added to that model, 400 hosts
did not end in six hours, and 240,000 moves were refused. With racks of 40 behind 125 Gbit/s the night was a quarter longer, since ties went by name and so to neighbours.

The aim: 4,000 hosts in 4.5 hours and 1.12 times the floor, with 1.2 moves a VM; and 1.25 times the floor with 5% spare. [The manual](../docs/nights.md#a-zone) has the inputs and defines the floor.

## What each rule gains by itself

`decant-lab night --zone --hosts 400`, seeds 1 and 2, with one rule switched off at a time. The floor is 3.75 h. Nights end in whole waves, so 0.1 h may be chance.
These runs came before the two changes under "Refused creations".

| | hours | creations refused | VMs in postcopy, mean |
| --- | --- | --- | --- |
| **All rules** | 4.20, 4.19 | 0, 0 | 0.02, 0.03 |
| VMs may take room on any newer CPU | 7.35, 7.37 | 2, 0 | 0.01, 0.02 |
| Racks take no turns | 4.30, 4.21 | 0, 0 | 0.02, 0.03 |
| No limit for uplinks | 4.20, 4.22 | 0, 0 | 0.02, 0.03 |
| Neither turns nor a limit | 4.41, 4.33 | 0, 0 | 0.12, 0.16 |
| No headroom | 3.98, 3.87 | 2, 1 | 0.03, 0.03 |
| A new VM goes to the roomiest host, not the tightest | 4.00, 3.97 | 9, 7 | 0.02, 0.03 |

- **Generations are worth three hours.** Knowing which moves are barred is not enough. An old host's VMs fill a new host, and the old host that comes back is of no use to new VMs: the spare room lay free on patched hosts for 3.4 h, against 0.7.
  Pools by generation would do too, but must be configured, and strand room where all VMs have a common CPU model. So room is withheld only while some VM needs it.
- **Turns and the uplinks' limit each do nearly all the work alone.** We had expected them to add up. Both stay: turns need no setting, and only the limit helps a rollout of one rack.
- **Headroom costs 0.2 to 0.3 h at this size,** which is why it is off by default.

## Refused creations

With those rules, 4,000 hosts took 3.97 h on seed 1, and 6.36 h with `--tight`. But one of 15,797 creations was refused, and two of 25,360. Reading the code gave two causes; the runs had not recorded which it was.

1. Headroom was held only in pieces of an eighth of the biggest VM or more. The rollout went on taking the smaller gaps that deletions left, while creations used up the pieces. It is now held in pieces of any size, the biggest first.
2. Until the first hosts return, no gap fits a big VM but the one that a deletion has left, which may be reserved, or on a draining host. A new VM that has no other room now takes a reservation, and then a draining host's turn.

The two were measured only together, and on other seeds: no creation was refused in seven nights of 4,000 hosts. The last host was due back after 3.97 to 3.98 h, so they cost nothing that shows beside seed 1.
[The results](../docs/results.md#a-zone-in-a-night) are 0.15 h longer, which is the wait for a last host that never returns.

## Packing

With 5% spare, the old planner had at most 130 of 205 possible hosts out, and took 1.6 times the floor. It gave up after 32 hosts that it could not empty.
It now skips hosts whose VMs exceed the room that they can reach, counts failures by class, and draws further hosts at random. The first plan takes 198 of 200 out, and the night is 1.06 times the floor, with those moves in it.
These three were not measured apart. `host consolidate` is that first wave with no patch; what it takes off a night was not measured, and the floor leaves it 6% at most.

## The model of a move

`decant-lab bench model` drains real KVM domains, whose sizes, writes and link are a 64th of the zone's. Every time is then as in the zone, so libvirt's calls weigh as much beside the copying.
The model was not fitted to these runs. Its second for a domain's set-up hardly matters, since the next moves are set up while one sends. What the scale hides is the processor's work at 25 Gbit/s.

## The simulator's own time

A plan used to read every VM. Each host's VMs are now summed up when they change, and modelled agents send deltas. A night of 4,000 hosts takes about 450 s of one core, on a loaded machine in the tests' build.
Of that, 42% is `vm start`, which builds the table of all hosts for each new VM; 40% is the controller's steps, and 9% reports. Keeping the table between calls would be the next gain, at the price of a planner that is no pure function.

A dry run of 4,000 hosts has ticks four times as long, and starts four times as many moves in each. It forecast 3.5 h, where ten whole waves come to 3.3.
