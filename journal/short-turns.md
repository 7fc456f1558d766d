# A planner for short turns

## The problem

With kexec a host is away for a minute, so two thirds of a rollout are moves. The aim was 35 minutes for 400 hosts and 60 for 4,000; 90 and 120 if hosts are away for five minutes; and 1.3 times the floor with 5% spare.
The planner had been tuned for patches of 15 minutes. With 5% spare it took twice its floor. [The results](../docs/results.md#a-zone-in-a-night) have today's figures.

## The limit

A turn holds one host's worth of spare memory while the host drains and while it is away. Half of the drain's share is vacated on the source, and half waits on the destination, which fills at one link's rate too.
So a night is at least hosts x turn / places, in whole turns. The old "lower bound" counted only the source's half, and suggested that booking room just in time would gain a third. It would gain nothing, and that bound is gone.

At the measured ratio of 0.83, the floor of 400 hosts is 37.4 minutes. **No planner meets 35.** Today's does so at a ratio of about 0.64, which is the share of mixed memory's bytes that cross the link.
The measured 0.83 has 1.5 s of fixed costs in 6.7, which a drain of minutes would not feel, and the simulated guests' writes come on top of it. So the model is likely slow. We used no better figure than was measured.

## Where the time goes

400 hosts, away for 60 s, ratio 0.83, seed 8102: 42.2 minutes, against a floor of 37.3.

| | half | 90% | last |
| --- | --- | --- | --- |
| Hosts are back, minutes | 22.4 | 38.0 | 42.2 |

A turn is 160 s of sending, 3 s of waiting for orders, room or a link, and 62 s away. The last tenth's turns are the same: they are last because they are the eleventh wave. So the links are busy, and only fewer bytes or faster ones help.

| the spare memory was | minutes |
| --- | --- |
| On hosts that were away | 10.0 |
| Vacated on draining hosts | 10.9 |
| Held for VMs on their way | 12.2 |
| Free on patched hosts: being filled, or idle in the last wave | 6.9 |
| On hosts that never returned | 1.5 |
| Free on unpatched hosts | 0.7 |

Most of the gap to the floor is the first wave. It fills the gaps on unpatched hosts, so each later drain carries 569 GB and not 512. Leaving the gaps would idle half of the spare memory all night.

## What each change gains

Minutes, with 5% spare. The first three rows are seeds 1 and 2, or 2 alone, at a ratio of 0.65; the floor is 68.

| | minutes | most hosts out, of 20 |
| --- | --- | --- |
| Before | 123, 153 | 13, 9 |
| Small VMs first fill the gaps on patched hosts | 93 | 16 |
| Both that and chains | 81 | 18 |
| **Chains of evictions alone** | 80, 79 | 17, 18 |
| Fresh seeds 8101-8103 at 0.83, before | 153, 117, 159 | 13, 16, 11 |
| The same, today; floors of 75, 72 and 78 | 91, 90, 91 | 17, 18, 18 |

- **Chains.** The gaps are of 12 to 44 GB. A VM of 64 needs one of 32 to make way, which itself fits few gaps. It may now displace smaller ones. At 10% spare that gains little: 43.4, 41.4 and 41.5 minutes became 42.5, 41.8 and 41.4.
- **A wrong guess: filling the gaps on patched hosts.** It helped until there were chains, and then it only made drains share destinations. Waiting grew from 2 s a turn to between 5 and 8, and the night by 2 to 4%. It was taken out.
- **Comparing chains** made the slowest step 230 ms for 400 hosts. Taking the first that works, with an eighth of the tries, gives 16 ms and the same night.
- **Room goes to the oldest reservation.** Otherwise a chain's last move could take what its first needs, and both would wait. This was reasoned, and not seen.
- **A host whose VMs all have their room keeps none from older generations.** With chains, 1,200 hosts of a zone went from 56.0 to 55.1 minutes, on one seed.
- **[Waves of first guests](canaries-under-guests.md) cost** 0.1 to 0.4 minutes: 42.6, 42.2 and 41.7.

## What stands in the way

- **A zone takes twelve waves, where its floor has eleven.** Each CPU generation lives on its own spare memory, and headroom and lost hosts leave one of them 35 places of 40 for every 400 hosts. Its last hosts go alone.
- **The last wave is a third full.** The one before it could leave some hosts for later, and use their room to drain all that are left by two thirds. By arithmetic that saves 4%. It needs hosts that are partly drained and hold no booking, and was not built.
- **Local disks** are copied in the move, at 3.4 Gbit/s each, while the VM's RAM is booked. A host's biggest disk sets its turn, and its link idles for half of it. Only [copies made ahead](copying-ahead.md) can meet that aim.

## The model

It resent every page that was written during a round. The engine protects each chunk just before it sends it, so about half of those writes are free. The model was 6 to 12% slow on big guests for that. It now counts so, and the worst of those runs is 3% off.
A real rollout of 24 domains on four hosts then took 187.9 s, and the model 179.6. It has one host out at a time, so it does not test how drains share links.

## A host that never returns

It held the rollout open for 30 minutes, after a night of 40. Freeing only its place under `--max-unavailable` would not end that wait, and a hanging kernel would take hosts out uncounted. So the timeout itself is fitted, for silent hosts:
four times the slowest return, once there are five. It is never under ten minutes, since a watchdog's fall-back takes five and a firmware's boot. A slower host fails, stays cordoned and loses nothing; `rollout retry` takes it up.
