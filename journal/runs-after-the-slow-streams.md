# Runs under faults, after the fix of slow streams

[C19](bug-c19-postcopy-waits-for-full-sockets.md)'s fix changed which connection gets a batch, so its author ran these on fresh seeds. They are no independent check.
The builds were optimised debug builds of 94955163, or of its changes just before a rebase. The load was 60 to 170 on 32 cores.

| run | seed | result |
| --- | --- | --- |
| The simulator, 45,000 runs | from 55573667022 | held |
| The simulator, a million runs: 2,968,730 faults | from 819579931103 | held |
| Chaos, 300 runs: 993 moves, 882 faults | 903670 | held |
| Outsider, 90 s each: `crawl`, `narrow`, `short`, `hosts` | 311710, 292560, 804968, 398449 | held |
| Outsider, `silences` | 561833 | **An agent died of `SIGHUP`**; see below |
| `c19-full-sockets.py`, 40 postcopies | | The longest took 4.0 s. |
| `paused-postcopy.py long` | | Five faults of 300 s lost no VM. The guest of a dead source was ended after 606 s. |

**The `SIGHUP`** was not decant's. The check ran in the background, and the command that had started it ended in that second, while a fault had the agent stopped.
With two `sleep`s started in the same way, the stopped one died of `SIGHUP` and the other lived. In the foreground that seed held.

**Two of the engine's tests in the nested machine failed** at a load of 95, and were neither traced nor run again. In `anonymous_regions_on_debians_kernel` a move with postcopy forbidden had not ended after 60 s.
In `a_freed_huge_page_of_a_fixed_pool_is_sent_on_debians_kernel` a handover took over 10 s, and the guest stayed.
