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

So moves waited longer, and still missed. One ping between two bursts says little of the queue a moment later. It was taken out again, and the pause stays a known issue.
A fix has to empty the other sources' sockets before the last round, and not after it.
