# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and what we got wrong.

## Right pages

- [Atomic page install](atomic-page-install.md), and why most pages are never published.
- [Stream sync points](stream-sync-points.md), and [the fence](fence.md) that replaced them.
- [Trusting the kernel](trusting-the-kernel.md): a page that passed for a hole, and what else we believed without proof.
- [RAM that we did not allocate](regions.md): regions, anonymous memory, balloons, huge pages and KSM.
- [Injecting a userfaultfd](injection.md) into a running QEMU, with an agent that may die at any step.
- [Any connection will do](failover.md): failover, lack of progress, and a held copy that still serves.
- [A timeout closes nothing](stalled-connections.md): stalled connections, probation, and two cases that we waved through.
- [One state machine for each side](one-core.md), and five bugs that its simulator found.
- [VMMs outlive the agent](vmms-outlive-the-agent.md).
- [An agent on a host that swaps](locked-memory.md), and an allocator option that lengthened the downtime.
- QEMU: [device state, disk locks and the pause](qemu-device-state.md); [direct I/O](direct-io.md); [its sandbox](qemu-sandbox.md); [guests that it has stopped](stopped-guests.md); [newer versions](newer-qemu.md).
- [Moving libvirt's domains](libvirt.md): the seam, a destination that dies at the commit, and what a dying libvirtd leaves.
- [One guest against its neighbours](neighbours.md): what a VMM can hold, shared images, and cgroups.
- [A move must not harm the guest's disks](guests-disks.md): slowing only vCPUs, and waiting only for reads.

## Speed

- [The baseline](baseline.md) that later versions are measured against.
- [A few workers, and arming late](workers.md): what they gained, and six tries at the CPU that did not.
- [Cold memory first](cold-first.md), and [when to switch over](switchover.md).
- [Deltas](deltas.md): kept tags against asking the destination, and a sabotage that proved nothing.
- [Cheaper deltas](wide-hash.md): wide POLYVAL, prefetching, and the page path's micro-benchmarks.
- [Beating the wire on real memory](compression.md): a codec of our own, a choice for each frame, and three bars that are missed.
- [A goal for the brownout](brownout-goal.md): telling a guest that converges from one that cannot.
- [The last scan](last-scan.md), in the pause or after it.
- [Stalls that grew with memory](stalls.md), and [throttling a guest when postcopy is forbidden](throttling.md).
- [Leaving congestion control to TCP](tcp-fills-the-link.md), which replaced [our own scheduler](link-scheduler.md) and [its few writers](one-writer.md).
- [Judging a path by one trial, and sharing a destination](one-trial.md) among its sources; [why moves starved in the link's model](starvation.md).
- [The start of a move, and where lost work comes from](fixed-costs.md): a slow random generator, and two leads that were wrong.
- [The urgent path](urgent-path.md).
- [Where the processor time goes](cpu.md).

## The fleet

- [Planning the night](planning-the-night.md), and where its hours go; [timing a drain](timing-a-drain.md) over unequal links.
- [Fencing a deposed controller](fencing.md), and [etcd through its JSON gateway](etcd-without-protoc.md).
- [A host that lies](lying-hosts.md), and [saying only what is known](final-answers.md): `unknown` VMs, final outcomes, true causes.
- [A drop-in under OpenStack and virsh](proxy.md): a proxy on libvirt's socket that tells only the truth.
- [A real OpenStack in the lab](openstack-lab.md): how it is installed and judged, and a tap that stayed down.
- [What 400 real agents broke](four-hundred-agents.md).
- For operators: [the package](packaging.md), [renewing](renewing-certificates.md) and [revoking](revoking-certificates.md) certificates, [events and metrics](watching-the-fleet.md).

## Proof, and what it broke

- The lab: [its structure](lab-structure.md), [its checker](lab-checker.md), [its links](lab-links.md), [its libvirt hosts](libvirt-in-the-lab.md), [fair comparisons](fair-comparisons.md), and [the bugs that it must catch](sabotage.md).
- [A corpus of real memory](corpus.md): how far six real guests shrink, and a dump that was wrong and said nothing.
- [Simulating the link](link-simulation.md) on 10,000 paths: the flaws that it found. [A smaller model](one-trial.md#the-model-in-place-of-the-simulation) has replaced it.
- [Jitter and loss in the lab](noisy-links.md), which reproduce two slow paths; [judging that every move ends](judging-progress.md).
- [Chaos](chaos.md), [model checking](model-checking.md), [fuzzing](fuzzing.md) and [hostile peers](hostile-peers.md).
- [The engine's tests](engine-tests.md): a process for each, and the deliberate bugs that they must catch.
- [Floods](floods.md): strangers from many addresses, and what one peer can make us write.
- [An independent check of the promises](independent-check.md), which found the most.
- [The findings against a9b7608](second-findings.md), and the test of each.
- [The first release's seventeen findings](findings.md), and the test of each; [a VMM that resizes its RAM file](truncated-ram.md).
- [Separate machines](separate-machines.md): a checker with no common clock, what wrong clocks broke, and how full the link is kept.
- [Reading the tree as a newcomer](read-through.md), and the known gaps that were closed first.
- [One table of routes, and the field's words outside the engine](routes-and-names.md).
