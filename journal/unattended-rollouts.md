# Rollouts that nobody watches

## The problem

In an operator's trial of 39a7c91, a patch broke the bridge's uplink. All 4 hosts ended `patched`, and all 10 VMs were on them. A hook that waited and checked
worked, unless the controller restarted meanwhile. With `--window 10s`, 3 of 4 hosts were taken out after the window's end.

## Checks

| option | |
| --- | --- |
| Run the check as the patch hook is run: once, with a record | A lost record leaves a host that nobody can judge. |
| Store that a check has passed | The pass goes stale if the host reboots before the next leader acts on it. |
| **Store nothing, and repeat** | A check changes nothing, so it may run any number of times. The host stays handed over until one leader sees a pass, in the boot that the check began in. |

The command is in the controller's configuration, not in the request, or any operator's certificate could run code there. The rollout notes that it began with one,
so a leader that lacks it fails the host rather than opening it.

The doctor is on by default. It runs in a child of the agent, since it may hang on the storage that it looks at. It would not have caught the trial's bug: only the site knows what a bridge should reach.
An agent of 39a7c91 says `not-found`, and is let through. Any other error fails the check, which stalled `decant-lab scale` until its stand-ins had the route.

There is no new stage or state. A client of 39a7c91 cannot read a word that it does not know, so a host in its checks is `returning`, a rollout between windows is `running`, and skipped hosts are a list of their own.

## Canaries

A canary waits out `--min-ready` cordoned, as a pod does Kubernetes' `minReadySeconds`. In service it would be tried by real VMs, but a failure would then find customers on it,
and a second canary's drain would go straight to the first. The price is that a fault which only a guest shows must be looked for by the hook.

## Windows

There are two gates. A host is taken out if a drain and a patch fit, and handed over only if a patch still does. So a wrong guess of a drain costs moves, and never the window.

Scaling the measured drains by each host's memory was rejected on paper. Hosts with small VMs open the night, and their fixed costs, scaled to a terabyte, can exceed every window.
All estimates come from the stored turns, so a new leader has them. The quarter of slack was chosen, not measured.

The zones are `jiff`'s, compiled in. The system's files would follow changes of the law, but the state machine would read files, and a controller without `tzdata` could take the lead.
Timeouts run on a steady clock, which ignores a step of the time of day. Windows add the difference back.

## Installing first

In `simulator/unattended_tests.rs`, ten hosts with room for two to be out take 99 simulated minutes with a patch of 15.
With an install of 10 on all of them first, and a reboot of 5, they take 59, the install included.

The first design installed on the canaries while they were in service, like any host. That gives an untried patch to a host with VMs, and has to choose the canaries before the planner has said that they can be emptied.
So a canary is drained first.

## VMs that cannot move

A host is skipped only when nothing else is left, so it has had the whole night to become free.

| how the planner sees a domain that may be shut down | |
| --- | --- |
| Not at all | Another VM of its anti-affinity group could be sent beside it. |
| As leaving | The planner would count on its room, and on its taking one of the host's moves. |
| **As `Stopping`** | It keeps its room and its group, needs no destination, and blocks nothing. |

A VM that only lacks room is never shut down: a full fleet would then stop guests by the hundred. Nor is a guest destroyed after its grace period, as a pod is, since that can lose its data.
A request to shut down cannot be taken back. So after an abort or an uncordon the domain stays in the store for another grace period, and is started if it obeys late.

## How many failures to tolerate

The default was one for every 20 hosts, which in a zone of 4,000 lets a bad patch fail 201. But a good night there has 40 hosts that never return, and must finish with nobody watching.

| default | a bad patch pauses the zone at | a good night |
| --- | --- | --- |
| 5% of the hosts | 201 | finishes |
| 10 | 11 | pauses a quarter of the way in |
| 2% of the hosts | 81 | finishes |
| **10, and 2% of the hosts patched so far** | 11 | finishes |

Only the last was run, on the simulated zone (seed 31, and two of 400 hosts). It is capped by the old default, so nothing changes up to 200 hosts. A pause cannot recall the first wave; canaries do that job.
