# Drains through Nova

## The problem

An operator's trial found that decant could not drain a compute host at all. Each of Nova's domains blocked the drain, rightly: a move behind Nova's back leaves its record, its
allocations and its ports' bindings on the wrong host. Worse, an empty compute host was called `drained` while Nova's scheduler could still put a server there.

## Who chooses the destination

| option | for | against |
| --- | --- | --- |
| Nova's scheduler, with no host named | It knows aggregates, server groups and overcommit. | It knows nothing of the rollout, so a server goes to unpatched hosts and moves again. The planner could not reserve room, and so could not say how many hosts may be out. |
| **decant's planner, with the scheduler checking** | Rollouts, pools, pins, backoff and blockers work unchanged. | A host that only the scheduler knows to be wrong costs a failed request. |
| decant's planner, with `force` | No refusals. | It breaks tenants' affinity, and Nova has removed it. |

Only the second was built, so there are no numbers for the others. The availability zone comes free with the list of services, and is checked first. Aggregates are left to pools.

## What is stored

Nothing. The first plan had a flag in each host's record, "decant disabled this service". A flag and Nova's write cannot be made at once, so a crash between them either leaves a service
disabled for ever or enables someone else's. The `disabled_reason` is written with the status, in one call, and anyone else's `disable` replaces it. So the reason is the record.
Likewise Nova sets a server's `task_state` before it answers, and refuses a second request while it has one. A new leader, or one whose request timed out, only has to read the server.

Nova disables a service by itself when libvirt is away, with a reason that starts with `AUTO:`, and enables it again as a rebooted host comes up: before its checks. So that counts as enabled, and decant replaces it.

The independent check found that someone else's `disable` was lost if it came between decant's read and its write. All of a round's switches rested on one list, eight at a time, so in a wave of 400 hosts that was 50 calls long.
Each service is now read again just before its write. One call's time is left, and no design that writes the service can end it, since Nova's write has no condition. Never enabling a service would, and would leave every patched host out of use.

## When a host is drained

The source's domain is gone some seconds before Nova has finished, and the source's nova-compute does that work. A reboot then would leave the record on the wrong host. So `drained` also needs a list of
Nova's servers that was asked for after the service was seen disabled, and after the last move ended.

At first a migration counted only while its server had a task, since the lab's fault runs leave some `running` for ever. The real Nova showed that to be wrong: the host was called drained 4 and 7 s before
its two migrations were `completed`. The destination ends the task, and the source finishes afterwards. So an open migration now holds its source too, unless its record is 30 minutes old.

## The client

It makes eight kinds of call, on the `reqwest` that etcd already needs, so no SDK was added. YAML is read by `yaml_serde`, which adds two crates and no duplicate.
Each login reads the files again. Refused credentials are held back for 10 minutes, since polling would otherwise lock the account in seconds.

## Wrong guesses

- That Nova would say why it refuses. From microversion 2.34 it answers 202 and checks afterwards, so the cause must be fetched from the server's events.
- That `decant host drain` would wait out a lone controller's death. It exits with 4, as for any other host, and the drain goes on. The lab's first run failed on that guess.
