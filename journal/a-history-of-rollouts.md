# A history of rollouts

**Problem.** There was one rollout. Retrying one failed host replaced the night's report, and the operator had to repeat its flags.

The latest rollout keeps its progress in its hosts' records, so that a step writes a few bytes. That stays. Those records are copied as the next rollout starts.

| option | |
| --- | --- |
| One record for each past rollout | 10,000 turns are several MiB, and etcd takes 1.5 in a request. |
| Copy at the rollout's end | Hosts that were handed over still return after an abort. |
| **A record for each turn, and then one for the rollout, as the next starts** | A leader that dies in between leaves turns that the next try overwrites. |

A retry is a new rollout, and not a reopened one, so each report stays as it was. It leaves out silent hosts and names them. Otherwise each retry would wait out the timeout for the same dead machine.

Rollouts of several pools at once were not built. `--selector` takes them one after another.
