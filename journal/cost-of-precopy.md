# What precopy costs a big, hot guest

## The problem

One domain of 40 GiB that rewrites 2 GB/s in 8 GiB lost 0.8 s of work to its move, and 1.8 s with real memory. The policy counted only the brownout. A guest that tracking slows dirties less, and so seemed to converge.

`bench drain --timeline` now shows a guest's pace in each tenth of a second. Figures are single runs on an idle Zen 3, with eight cores a host and 25 Gbit/s.

## Where the work went

| when | pace | why |
| --- | --- | --- |
| Round 1, and rounds of [compared chunks](compared-chunks.md) | 100%; 85 to 95% with real memory | That guest reads all over its RAM, and each scan of a chunk makes KVM drop its mappings. |
| The start of each later round | 60 to 80% for 0.3 s, with the link nearly idle | 16,000 cold chunks are scanned at once, for a few pages each. |
| Going over to pages | Down to 55%, in 0.9 s | Each write to a chunk that has gone over faults. |
| The short rounds after that | 15 to 30% | Scans follow each other with no gap, and we think that KVM retries a fault while one is open. |

## What we tried

| | random: ratio; lost before and after the pause, s | real | postcopy, ms |
| --- | --- | --- | --- |
| Before, on another day | 1.32; 0.8 in all | 0.77; 1.8 in all | |
| Hot chunks are compared even with no core to spare | 1.31; 0.75, 0.06 | 0.97; 1.42, 0.20 | 48; 26 |
| And sparse chunks are put off and spread, and a slowed guest is switched over early | 1.27; 0.63, 0.21 | 0.94; 0.35, 1.00 | 86; 366 |

The last run of real memory also had lower thresholds for its codecs. 4f8810de was not timed beside these, so whether 0.77 to 0.94 is the machine or a loss is open.

**Putting off sparse chunks** took the real guest from 85 to 95% of its pace to 95 to 99% in the later rounds. **Spreading** them among the others ended the dips.
But spread through the round that goes over to pages, they took the random guest to 20% from its start. So that round now leaves them out.

**The early switchover was a wrong guess.** We took a second of sending in postcopy to cost the guest one of work at most, and weighed it as two. But 33 ms of forecast sending took 86, and 136 took 366, and the guest lost about 2.5 times those.
The drain of twelve showed the same: its hot guest lost 0.3 s after its pause in place of 0.13. So that second counts as six. Rounds at a fifth of the pace still pay while they halve what is left, and the rule that paused a slowed guest as soon as its goal allowed is gone.
What stays ends rounds that slow the guest and gain little.

**As it stands** the random guest took 1.29 and 1.27, and lost 0.84 and 0.71 s, so **it has gained little or nothing.** Its sparse chunks still came due after the finish, in a round of 0.37 s at an eighth of its pace, which is 0.3 s of the loss.
They should go in the last round before the finish, whatever their share. The rule that ends costly rounds fired in neither run, and the real guest was not timed again.

## Measuring the loss

The guest cannot be asked. Page faults miss KVM's own, on pages that are present. The dirty rate against the sampler's is wrong for a skewed guest. So we take the share of the VMM's CPU time that is the kernel's, less that share while cold memory went.
It read 0 to 6% at full pace, 4 to 16% for the real guest's reads, and 27 to 41% where the pace was under 45%. It is too low by half, perhaps since a nested exit counts as the guest's time. That errs towards precopy.

## The bars

**1.12 is beyond the link.** To send a hot set H that is written at w, over a link of r, until nothing is left takes (H / w) ln(r / (r - w)). Here that is 4.6 s, where one pass takes 2.8. With headers and the two ends the floor is 1.17.
Only postcopy sends less, at six seconds of work for each.

**0.2 s is beyond eight of these cores.** Every hot page must be protected and then hashed once, which takes 3.6 CPU-s beside the sending, or 0.7 s. The guest faults on what has gone over meanwhile, and loses about 0.3 s. The pause and the last rounds add 0.1.
QEMU's own dirty log would halve the faults, and more idle cores shorten that round, which the pool now allows.

**0.6 with real memory** is [bound by the source's cores](worker-pool.md#eight-cores).

Of five drawn guests (`bench drain --draw 5`), the worst lost 0.07 s. That is one draw.
