# A rebalance counts what it has done

**The problem.** A rebalance ended when a fresh plan had no move, and that plan's leftovers were its failures. A plan sees only copies at rest, so each VM in any other state passed for done: CL4, FL5 and FL6.

**The choice.** The list of what `back` must do is in the store already: it is the history of moves since the bookmark. Each VM of that list is now judged by its row in `vm list` (`state/stranded.rs`).
It is done if it runs on its origin, or has been destroyed or shut off. Otherwise the plan moves it, or it is named. The history is kept while the rebalance runs, and if part of it is lost all the same, that is a failure too.
A spread has no list beforehand, so its list is its own moves in that history.

A consolidation has an ID, which each chosen host stores. The controller marks the host as emptied once that answers, is empty, and has lost no VM since the bookmark. The command counts those marks.

| option | why not |
| --- | --- |
| The names in the rebalance's record | 160,000 VMs take over 5 MB, and etcd takes 1.5 MiB in a write. |
| A record for each VM | It repeats the history, at 320,000 writes in a zone. A leader of f0f1ece6 would leave them stale. |
| One more look for each state that was missed | That was CL4's fix, and it left these two. |

**The cost.** `back` exits with 1 for a VM that was lost in the night, until that is destroyed. If a controller of f0f1ece6 takes over in a consolidation, it drops the marks, and the command exits with 1.
