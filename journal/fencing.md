# Fencing: a term, and a deadline on the agent's own clock

## The problem

A leader that freezes and wakes must command nothing, and "drained" must never be said while a command that could put a VM on the host is still on its way.

## Options

| option | what gets through |
| --- | --- |
| The leader checks its lease before each command | Whatever it sends after freezing between the check and the send. |
| Agents refuse a term below the highest they have seen | Anything sent to an agent that has just restarted, or that the new leader has not reached. On a patch night 400 agents restart. |
| Agents ask etcd | Nothing, but etcd is then on every move's path, and must be reachable from every host. |
| **The term, and a deadline** | Chosen. |

Each report carries the host's monotonic clock. A command carries that clock as last heard, plus the time since, plus what is left of the lease. The report took time to arrive, so
the deadline errs early, and no two clocks need agree. The agent needs no memory for it. A host's reboot changes its boot id, which voids earlier commands too.

The deadline also settles a boot command that got no answer: after two leases it has either been carried out or never will be. A report counts the commands in progress, so that
one which was admitted but shows no effect yet keeps the host from being drained.

With a lease of 4 s, five takeovers under rollouts of 20 to 400 hosts took 4.3 to 4.6 s.

## What failed

**A restored store looked new.** We expected an agent to show a higher term than a controller that starts from an old copy of the store. The test showed the *same* term: the copy held 1, the lost
leader had been 2, and the new one counted to 2 again. A new leader now asks each agent for its term before it shows its own. If that is not lower, it pauses the rollout and takes a higher one.

**A copy from the current term looked new too.** Terms count leaders, and not what they did. So a fence now also counts the leader's saves, and a save is acknowledged once one of three agents,
drawn at random, has seen that count. Telling all would cost 400 requests a save; telling only the host concerned would tell the one agent that is about to reboot.

**Pausing the rollout was not enough.** A drain that the old store remembered could still send VMs to a host that had been called drained since. What was lost cannot be recovered, but every such host
is empty, so all empty hosts are cordoned.

**A leader that was cut off from the agents led for ever.** Its lease was in order, and every host merely looked unreachable. It now gives up after 10 s of hearing nobody. If the whole fleet is down, the lead goes round.

## Hooks cannot be fenced

A hook that reboots a host outlives its controller. Had the next leader run it again, the second run could finish, the host return to service, and the first then reboot it under its VMs.
So a hook runs at most once, and the reboot is the evidence. The price is a leader that dies between recording a handover and starting the hook: that host times out, cordoned and empty.
In the first run of 400 hosts, one handover of 392 fell in that gap.

We looked again for a way to close it. A second record, "started", is written either before the hook starts, which only moves the gap, or after, which allows a second run. The host's agent
cannot judge either, since a hook reaches the host by ways that the agent does not see. Only the hook knows, so the gap stays, and `docs/rollouts.md` says how to get past it by hand.
