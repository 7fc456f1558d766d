# One leader for a zone

**Problem.** At 39a7c91, a rollout over 1,000 stand-ins called healthy hosts unreachable 458 times in 45 s. At 4,000 the leader lost its lease nine times in two minutes, and began no move.
Each report looked at every move, periodic work looked at every VM, and a takeover read etcd in quadratic time, all on the threads that timed the hosts and renewed the lease.

| option | cost |
| --- | --- |
| Cells, each with its controllers | They strand spare memory: three pools in 400 simulated hosts lengthened the night by 12%. |
| Longer timeouts | Not tried. Every real failure would be noticed later, and the square would remain. |
| **One leader, made incremental** | Chosen. |

## What each change gains

Figures marked † are single runs of 39a7c91 or of a prototype, on a machine at a load of 25 to 90. [The results](../docs/results.md#a-zone-of-stand-ins) have all changes together.

| change | by itself |
| --- | --- |
| A report settles only its own moves | At 1,000 hosts, slot to order fell from 15 s to 0.26, and 689 false alarms to none.† |
| Copies are indexed by name | The pass over all VMs that it replaces held the lock for 56 to 71% of the time.† |
| Lists come from a snapshot | `vm list` held the lock for 2 s at 160,000 VMs, and six lists raised 465 false alarms.† A page now takes 0.2 s, command included. |
| etcd's ranges are bounded | Loading 400,000 VMs fell from 249 s to 11.† |
| Followers keep the store | It takes that load out of a takeover, for 215 MiB in each follower at 4,000 hosts. Not timed alone. |
| Reports are paced | Three brief runs at 4,000 hosts, each beside one with `--released-agents`: 1.29, 1.34 and 1.43 cores, against 1.41, 1.45 and 1.55. The prototype had suggested that this was vital. It saves 8%. |
| Lanes, and a thread for the lease | A controller that is frozen for 7 s blames no host. Not timed alone. |
| The advice on unbelieved room is found once a plan | It was a pass over all hosts for each blocked one: up to 4% of the leader's samples. |

## What went wrong

- **A busy machine cannot run `scale`.** At a load of 80 to 120 on 32 cores, the stand-ins waited three times as long as they ran. Half of their time went to copying lists that had not changed, which they no longer do.
- **A whole run mostly waits for drains,** hence `--brief`. `--whole` is for what a night's history costs, and `--dry-run` for the forecast. Neither is in these figures.
