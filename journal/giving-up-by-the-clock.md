# A precopy on a shared link gives up by the clock

**Problem.** With postcopy forbidden, a round that waited much for another move counts neither for nor against the guest. So a move that could not converge on a shared link ran for all 200 rounds.
And pauses on such a link miss their goal ([C18](bug-c18-no-postcopy-on-a-slow-shared-link.md)).

**The choice.** It gives up after eight such rounds in which it has had the link for 10 minutes, and its forecast has not fallen. Time for which others had the link does not count, so a guest that only waits its turn is not given up.
In the policy's model the move ends before round 30. No real run was long enough to show it.

**What failed.** The commit "Give up a precopy by the clock, and try forecasting others' queues" also added the latest ping's queue delay to the forecast, where a source's fair share is under 4 MB/s. Its unit tests passed.
In the outsider's `calm` (seed 77120, 20 Mbit/s, guests of 8 MiB, `--never 1`, a load of up to 134, one run each):

| | pauses over their goal | by | the fleet came to rest |
| --- | --- | --- | --- |
| without it | 4 of 5 | 76 to 670 ms | yes |
| with it | 7 of 7 | 31 to 384 ms | no |

So moves waited longer, and still missed. One ping between two bursts says little of the queue a moment later. It was taken out again.
A fix has to empty the other sources' sockets before the last round, and not after it.

## Two more tries at the pause, and why they failed

`checks/findings/outsider/pauses-on-a-shared-link.py` moves nine guests from three sources over 20 Mbit/s, with a goal of 100 ms. Every pause missed it in every run. The load was 60 to 110 on 32 cores, so small differences mean nothing.

| | shortest, median and longest pause |
| --- | --- |
| As it is | 228, 433, 551 ms |
| The commit "Try having other moves yield until their queues have drained" | 215, 357, 1,242 ms |
| The commit "Try pacing all who share a link with a pause that has a limit", twice | 127, 374, 758 ms; 250, 616, 881 ms |

Both forecast again after their wait. Both were taken out.

By the code, the first cannot work: a source yields for at most 300 ms, so the wait uses up the yield that the pause needs. A trace of the second showed three separate obstacles:

- The destination took its link of 2.5 MB/s for one of 3.9 to 4.0, since it keeps the peak of an average that a burst can raise. So the sources' lowest rates added up to 135% of the link, and the queue stayed at 150 ms.
- It counted now two sources and now three, and each one's share jumped with that.
- One pause began with a ping of 0.5 ms and two pages to send, and still took 434 ms. No ping in it took 50 ms. A socket in TCP's backoff would do that, and so would the machine's load. The trace cannot tell which.

So the sharing of a link has to be right at such rates before any forecast can be. Measure that on a quiet machine.

That conclusion was half wrong. [Reserving the link](reserving-the-link.md) fixed the pause without it, and found that this script's guest missed the goal on an empty link too.
