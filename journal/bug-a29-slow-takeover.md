# A29. A takeover can take over 10 s

**Found by** [the run with 4,000 real agents](four-thousand-agents.md): 10.8 and 11.6 s.

**Cause.** Three waits add up, whatever the fleet's size. The old lease lasts 4 s. If etcd loses its own leader meanwhile, its election starts that lease anew. The new leader then gives each silent host 3 s.
Two hosts show this; the large run was not traced.

**Tried.** A lease of 2 s. The figures are from the leader's loss of power to the first answer, with one host lost too, on a machine at a load of 45 to 90.

| | lease of 4 s | lease of 2 s |
| --- | --- | --- |
| etcd's leader lives | 7.0 to 7.2 s, in five runs | not run |
| It is lost at the same moment | 9.4 to 9.7 s, in five runs | 7.9 s |
| It is lost 2 s later | 11.9 s | 5.1 s |
| A healthy leader is deposed when only etcd's leader is lost | 0 times of 5 | 4 times of 5 |

So that makes a takeover of nearly each of etcd's elections, and was not kept. A lease of 3 s was not run: it could save only 1 s of the 11.9. A shorter wait for silent hosts would call healthy ones unreachable.

**Still open.** `history/slow-takeover.py`. Moves go on meanwhile, and no answer is wrong. An untried way is to have followers count a host's silence while the lease runs out.
