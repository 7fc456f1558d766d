# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and what we got wrong.

## Right pages

- [Atomic page install](atomic-page-install.md), and why most pages are never published.
- [Stream sync points](stream-sync-points.md), and [the fence](fence.md) that replaced them.
- [Trusting the kernel](trusting-the-kernel.md): a page that passed for a hole, and what else we believed without proof.
- [Older kernels](older-kernels.md): writes that wait for the agent, and a dirty log that anybody may lift.
- [vhost-net](vhost-net.md): a check on pages that no vCPU wrote, and a guest that seemed not to boot.
- [The devices of big VMs](big-vm-kinds.md): an IOMMU, virtio-mem, and a vhost-user backend's requests that end after the pause.
- [RAM that we did not allocate](regions.md): regions, anonymous memory, balloons, huge pages and KSM.
- [Injecting a userfaultfd](injection.md) into a running QEMU, with an agent that may die at any step.
- [QEMU's own dirty log](qemus-dirty-log.md): a library in a running QEMU, its three guards, and which domains use it.
- [Any connection will do](failover.md): failover, lack of progress, and a held copy that still serves.
- [A timeout closes nothing](stalled-connections.md): stalled connections, probation, and two cases that we waved through.
- [Silence pauses a postcopy](silence-pauses-a-postcopy.md): only evidence ends one, and who keeps the time.
- [Standby threads](standby-threads.md): a committed move reconnects while its destination can start no thread.
- [Giving up by the clock](giving-up-by-the-clock.md): a precopy on a shared link, and a forecast of others' queues that did not help.
- [Reserving the link](reserving-the-link.md) for a pause with postcopy forbidden; [a destination's stale peak](stale-peak.md), which starved a source.
- [Silence closes no connection](silence-closes-no-connection.md): a batch of zero pages proves nothing, so only a full session closes one.
- [One state machine for each side](one-core.md), and five bugs that its simulator found.
- [VMMs outlive the agent](vmms-outlive-the-agent.md).
- [An agent on a host that swaps](locked-memory.md), and an allocator option that lengthened the downtime.
- QEMU: [device state, disk locks and the pause](qemu-device-state.md); [direct I/O](direct-io.md); [its sandbox](qemu-sandbox.md); [guests that it has stopped](stopped-guests.md); [newer versions](newer-qemu.md); [older ones](older-qemus.md).
- [Moving libvirt's domains](libvirt.md): the seam, a destination that dies at the commit, and what a dying libvirtd leaves.
- [One move, two carriers](one-move.md): QEMU's stream under the same handover as the engine.
- [One set-up and one plan](one-set-up.md): the source leads, the controller carries the offer, and the job lasts as long as its connection.
- [Lock first, then look](lock-first-then-look.md): all that a move relies on, what holds each, and how a writer that ignores locks is noticed.
- [A relay for QEMU's streams](relay.md). QEMU's stream and NBD go through the agents, and what made that stream slow.
- [The shared storage protects itself](storage-protects-itself.md). A unit adds `nosymfollow,nodev`, and when it must not.
- [Local disks beside the engine](mirror.md): QEMU's mirror through the relay, and when it counts as whole.
- [A flow of disk blocks](a-flow-of-blocks.md): its fence, its digests and the file's lock; and [a relay that answers the mirror's writes early](early-answers.md).
- [Seeding a disk's copy](seeding.md): the bulk by the engine's streams, under a dirty bitmap.
- [Requests that fit the disk](requests-that-fit-the-disk.md): their size, depth and segments, and a lock that was not the cause.
- [A review of the replaced tests](replaced-tests.md): which had become weaker, and two faults that they hid.
- [Which known issues are outside the fault model](what-stays-a-known-issue.md): one of six.
- [Only a guest's owner may start it](one-owner.md): a mark that libvirt's hook heeds, and how a migration gets past it.
- [A resume blocker for every QEMU and libvirt](resume-blocker.md): a node that cannot be activated again, and no Begin after the handover.
- [A domain is defined only after it has run](define-after-the-resume.md): nothing to undo, a refused definition, a guest that shuts down, and a TPM's state.
- [One guest against its neighbours](neighbours.md): what a VMM can hold, shared images, and cgroups.
- [Copying ahead](copying-ahead.md): how a rollout is planned hours before, and follows that plan when hosts fail; and what `host clean` takes for proof.
- [Huge pages by size and node](huge-pages-by-node.md).
- [Trusting a disk for its contents](trusting-contents.md): the three reasons for which a block is not sent, and why no old disk is overwritten.
- [Keeping seeds](keeping-seeds.md): after a failure, on the way back and ahead; what may be overwritten, and when a bitmap is trusted.
- [Hashing a base once](hashing-bases.md): on both hosts at a time, and kept under the change time.
- [A move must not harm the guest's disks](guests-disks.md): slowing only vCPUs, and waiting only for reads.
- [Network disks and block devices](network-disks.md): the same name on the same machine, and a server that hangs.
- [Disks by descriptors](disks-by-descriptors.md): deny by default between Finish and Resume, and why a LUN's name is not enough.
- [Copies overwrite nothing](copies-overwrite-nothing.md): old files are set aside, partial ones have decant's own name, and space is booked.
- [A domain's RAM after a move](ram-after-a-move.md): files that its XML does not know of, and why not anonymous memory yet.
- [Keeping a domain on its NUMA nodes](numa-placement.md), and a lock that filled every huge page.
- [Moving under AppArmor](apparmor.md), with no rule added.
- [Moving under SELinux](selinux.md): which labels decant's files get, and why Debian's policy needs a module.
- [Vetting asks two questions](two-questions-of-vetting.md), of one list.
- [One release back, and no further](one-release-back.md): what served 0.1.0 and 0.2.0, a store that older controllers refuse, and `trust_peers`.

## Speed

- [The baseline](baseline.md) that later versions are measured against.
- [A few workers, and arming late](workers.md): what they gained, and six tries at the CPU that did not.
- [Cold memory first](cold-first.md), and [when to switch over](switchover.md).
- [Compared chunks](compared-chunks.md): finding dirty pages by their digests, and why anonymous RAM gains less.
- [Cores for the pause](cores-for-the-pause.md): other moves leave half of them free.
- [One pool of workers](worker-pool.md): idle cores, tenants, and why compression lost.
- [What precopy costs a guest](cost-of-precopy.md): its pace through each round, and why an early switchover did not pay.
- [Deltas](deltas.md): kept tags against asking the destination, and a sabotage that proved nothing.
- [Cheaper deltas](wide-hash.md): wide POLYVAL, prefetching, and the page path's micro-benchmarks.
- [Beating the wire on real memory](compression.md): a codec of our own, a choice for each frame, and three bars that are missed.
- [WideLZ](widelz.md): one safe codec in three instruction sets, and [choosing its level](compression-level.md), with a bar that is still missed.
- [The agent's memory](agent-memory.md): what the allocator rounds up, and a pool that first made it worse.
- [A goal for the brownout](brownout-goal.md): telling a guest that converges from one that cannot.
- [The last scan](last-scan.md), in the pause or after it.
- [A guest at full size](full-size.md): phantom pages, what grew with size, and why postcopy misses its bar.
- [Stalls that grew with memory](stalls.md), and [throttling a guest when postcopy is forbidden](throttling.md).
- [Leaving congestion control to TCP](tcp-fills-the-link.md), which replaced [our own scheduler](link-scheduler.md) and [its few writers](one-writer.md).
- [Judging a path by one trial, and sharing a destination](one-trial.md) among its sources; [why moves starved in the link's model](starvation.md).
- [The start of a move, and where lost work comes from](fixed-costs.md): a slow random generator, and two leads that were wrong.
- [What a small move costs besides its bytes](small-moves.md), and why other moves go on through a long pause.
- [Why a drain of real memory is slower than in 0.3.0](a-drain-of-real-memory.md): the profile, nine tries that failed, and what bounds each bar.
- [Where a drain's time goes at 100 Gbit/s](a-drain-at-100-gbit.md): the roofline, the passes over each byte, and two aims that are missed.
- [A guest whose busy pages are strewn over all its RAM](a-strewn-guest.md): what comparing its chunks costs and spares, and why twice the link is out of reach.
- [A move's bulk streams serve the next](kept-streams.md), and [a retry sends only what differs](resuming-a-failed-attempt.md).
- [Where a drain's CPU time goes](cpu-time-of-a-drain.md) on a Zen 3, and why fewer handshakes do not shorten it.
- [A link behind a policer](behind-a-policer.md), and [what a destination's death costs a drain](a-destination-dies-in-a-drain.md).
- [The urgent path](urgent-path.md), and [both ports of a bond](bonds.md).
- [Where the processor time goes](cpu.md), and [the page path at 100 Gbit/s](page-path.md): what each change gained, and the bars that are missed.
- [A domain's fixed costs](a-domains-fixed-costs.md): each step's time, QEMU's monitor, and two gains that were not safe.
- [Sixty small domains](sixty-small-domains.md): why they left in waves, what bounds them now, and what a pause has of syncs and of commands for each disk.
- [Speed at 3119ebcc](speed-at-3119ebcc.md): each aim beside its measurement, three changes in doubt, SP9, and the soaks with SK14.
- [Where a drain's link idles](a-drains-idle-time.md): an account by the millisecond, a head start for the first domain, and three ways to fill gaps that did not pay.
- [What trusting only contents costs](cost-of-safe-disks.md): the way back, and little else.

## The fleet

- [A migration network](migration-network.md): who names its addresses, and who can check them.
- [Rollouts that nobody watches](unattended-rollouts.md): checks that are never stored, canaries with no VM, and windows.
- [Wrong answers in the runbook's night](answers-of-a-night.md): a stale cordon, a rebooted source's figures, and a lost migration address.
- [The report for the morning](the-morning-report.md): the events of ends, kept longer.
- [Sending VMs back](sending-vms-back.md): a stored goal, one plan for each leader, and detours.
- [When a patched host returns](when-a-host-returns.md): a reboot proves nothing without the hook's end.
- [Placing domains by their networks](placing-by-networks.md), and [telling a cloud's hosts](clouds-hosts.md).
- [One leader for a zone](one-leader.md).
- [Events from stored outcomes](events-from-outcomes.md).
- [Planning the night](planning-the-night.md), and where its hours go; [timing a drain](timing-a-drain.md) over unequal links; [starting moves ahead](starting-ahead.md); [sampling domains](sampling-domains.md).
- [A drain leaves a destination that nobody hears](leaving-a-silent-destination.md).
- [A planner for short turns](short-turns.md): the floor, chains of evictions, and a host that never returns.
- [Hosts that patch themselves](host-steps.md): a step that runs once, kexec, and the ways back from a bad kernel.
- [A fleet's life](a-fleets-life.md): a viewer's role, a renewal that survives a crash, the hold on reboots, and why shut-off domains do not move.
- [A canary is judged under guests](canaries-under-guests.md); [spreading a rollout, and counting processors](spreading-a-rollout.md) (SRE2); [a history of rollouts](a-history-of-rollouts.md).
- [A zone in a night](a-zone-in-a-night.md): what generations, racks and headroom each gain, and creations that were refused.
- [Fencing a deposed controller](fencing.md), and [etcd through its JSON gateway](etcd-without-protoc.md).
- [A host is its kernel](host-identity.md); [an order to resume counts once](a-resume-counts-once.md); [limits that spare the guest](limits-that-spare-guests.md).
- [Past results](past-results.md): every commit that was timed up to 39a7c91.
- [Growth, and uneven workloads](growth.md): past runs by size, streams, cores and kind of guest.
- [A host that lies](lying-hosts.md), and [saying only what is known](final-answers.md): `unknown` VMs, final outcomes, true causes.
- [A drop-in under OpenStack and virsh](proxy.md): a proxy on libvirt's socket that tells only the truth.
- [What the proxy tells Nova](what-the-proxy-tells-nova.md) is an order to delete.
- [One way to move](one-way.md): the proxy refuses what it used to pass on to libvirt.
- [The proxy's calls that the engine does not serve](passthrough.md): QEMU's stream for most, and one rule for those that are passed on.
- [A real OpenStack in the lab](openstack-lab.md): how it is installed and judged, and a tap that stayed down.
- [Drains through Nova](nova-drains.md): the compute service follows the cordon, and Nova's records are the only state.
- [What 400 real agents broke](four-hundred-agents.md).
- For operators: [the package](packaging.md), [renewing](renewing-certificates.md) and [revoking](revoking-certificates.md) certificates, [events and metrics](watching-the-fleet.md).

## Proof, and what it broke

- The lab: [its structure](lab-structure.md), [its checker](lab-checker.md), [its links](lab-links.md), [its libvirt hosts](libvirt-in-the-lab.md), [fair comparisons](fair-comparisons.md), [a drain against virsh](drain-against-virsh.md), and [the bugs that it must catch](sabotage.md).
- [A corpus of real memory](corpus.md): how far six real guests shrink, and a dump that was wrong and said nothing.
- [Simulating the link](link-simulation.md) on 10,000 paths: the flaws that it found. [A smaller model](one-trial.md#the-model-in-place-of-the-simulation) has replaced it.
- [Jitter and loss in the lab](noisy-links.md), which reproduce two slow paths; [judging that every move ends](judging-progress.md).
- [Chaos](chaos.md), [model checking](model-checking.md), [fuzzing](fuzzing.md) and [hostile peers](hostile-peers.md).
- [One queue for all tests](one-test-queue.md), and what each uses; [cores of their own, and moves that wait](steady-tests.md).
- [The engine's tests](engine-tests.md): a process for each, and the deliberate bugs that they must catch.
- [Tests that had been loosened](loosened-tests.md), and what replaced them; [tests that fail by chance](flaky-tests.md).
- [Floods](floods.md): strangers from many addresses, and what one peer can make us write.
- [An independent check of the promises](independent-check.md), which found the most.
- [The independent check of the one move](check-of-the-one-move.md): judges that excused too much, and two ways to lose a guest by QEMU's stream.
- [The independent check of the ledger, remnants and canaries](check-of-the-ledger.md): a canary that was fed the whole fleet, and a record of 0.3.0's that was forgotten.
- [The independent check of big VMs](check-of-big-vms.md): a dead virtiofsd that cost its guest (VU2), and an unplug that passed for a broken log (VM1).
- [Runs after the fix of slow streams](runs-after-the-slow-streams.md): their seeds, and a crash that was not decant's.
- [A TPM's state and UEFI variables on arrival](state-files-on-arrival.md): a full disk or a power cut lost them. A power cut also left a copied disk's definition.
- [The findings against a9b7608](second-findings.md), and the test of each.
- [The first release's seventeen findings](findings.md), and the test of each; [a VMM that resizes its RAM file](truncated-ram.md).
- [Where the time goes](where-the-time-goes.md): a rollout of 400 machines, against its limit.
- [A client's outage](a-clients-outage.md): why a busy TCP connection waits 200 ms, however short the pause.
- [Separate machines](separate-machines.md): a checker with no common clock, what wrong clocks broke, and how full the link is kept.
- [Four thousand real agents](four-thousand-agents.md): a zone on 24 machines, and the three wrong answers that stand-ins had not shown.
- [Domains through a real loss of power](power-loss.md): eight machines, and a guest whose every read can be worked out.
- [Reading the tree as a newcomer](read-through.md), and the known gaps that were closed first.
- [What can make a daemon panic](panic-audit.md), and why an agent grows.
- [One table of routes, and the field's words outside the engine](routes-and-names.md).
- [A discard in postcopy may be ignored](discards-in-postcopy.md).
- [A guest's state that is on no disk](guest-state.md).
- [One answer to "may this host reboot?"](may-reboot.md).
- [Copies to the network](network-copies.md).
- [A refusal is final](refusals-are-final.md).
- [Limits in one place](route-limits.md).
- [The store keeps what an answer rests on](what-the-store-knows.md).
- [A review of the tests that changed after f0f1ece6](changed-tests.md).
- [What the fixes cost](cost-of-the-fixes.md).
- [Leads that nobody has followed](untried-leads.md).
- [One congestion window for all of a move's streams](congestion-window.md).
- [A rebalance counts what it has done](counting-a-rebalance.md).
- [A soak of a domain's files](files-soak.md).
- [A soak of seeds](seeds-soak.md), and the planted bugs that it catches.
- [Finish is the handover](finish-is-the-handover.md).
- [The ledger](ledger.md): one record for each domain, how it is written, and the model of recovery.
- [One ledger and one machine](one-ledger-one-machine.md) for a domain's move: each side's, what their simulator found, and the pause.
- [Forty seeds of the history's check](forty-seeds.md).
- [The checks from outside at aff92364](record-at-aff92364.md).
- [No postcopy in a call that is passed on](no-postcopy-when-passed-on.md).
- [The checks from outside at 97772a54, and after its fixes](record-at-97772a54.md).
- [The checks from outside up to 66ae006c](record-at-66ae006c.md).
- [The checks from outside at 74fdd66f](record-at-74fdd66f.md), and a second reading of the tests that had changed.
- [Two soaks at 075b75e9](soaks-at-075b75e9.md), which saw SK12, TC8 and TC9.

## Bugs

One file for each bug that was known at 1d217ea, or found since: how it showed, who found it, its cause, its fix, what that cost, and its test. [The README](../README.md#known-issues) lists those that are open.

[The bugs of code that is gone](bugs-of-deleted-code.md) share one file: CA3, CA5, CL11, CT3, CT5, CT6, GU8, GU12, H7, H12, HA2, HA7, IM1, K23, K39, LA1, LT4, LT8, MX4, MX5, MX6, RC2, RC4, RD1, RD2, RD5, RD6, RD7, RQ4, RQ6, RQ7, RQ8, SO3, SO4, SO5, SO6, ST1, ST14, T10, TO5, UP6, X18.

- [A5](bug-a5-timeout-restarts.md). A paused postcopy's timeout began again with each leader.
- [A6](bug-a6-agent-down-ends-guest.md). Under the proxy, a source's agent that stayed down ended the guest.
- [A7](bug-a7-backoff-counts-as-silence.md). TCP's backoff after a cut counted towards the postcopy timeout.
- [A8](bug-a8-strangers-hold-the-standby-threads.md). Strangers held the standby threads, and no timeout ran.
- [A10](bug-a10-cut-in-a-copy-stops-the-guest.md). A cut in a disk's copy can stop the guest for 15 s.
- [A11](bug-a11-thin-pool-filled.md). A copy could fill a thin pool.
- [A12 and F14](bug-a12-network-disk-on-the-xmls-word.md). A network disk could be another disk on the destination.
- [A13](bug-a13-suspend-undone.md). `virsh suspend` during a move was undone.
- [A14](bug-a14-no-agent-leaves-guest-paused.md). A move to a host with no agent could leave the guest paused.
- [A19](bug-a19-trusted-hosts-are-root.md). With `fallback_uri` or the proxy, every host is root on every other.
- [A22](bug-a22-service-overwritten.md). A change to a compute service is overwritten.
- [A23](bug-a23-no-lease-in-the-pause.md). Nobody holds a guest's lease in the pause.
- [VU1](bug-vu1-idle-backend-hangs.md). A vhost-user backend that hangs unseen freezes its guest.
- [A24](bug-a24-device-holds-up-qemu.md). A device that gets in round the resume holds up QEMU.
- [A27](bug-a27-doctor-passes-a-dead-address.md). The doctor exits with 0 for a migration address that cannot be reached.
- [A28](bug-a28-downtime-by-two-clocks.md). A downtime came from two hosts' clocks.
- [A29](bug-a29-slow-takeover.md). A takeover can take over 10 s.
- [AN1](bug-an1-source-forgets-the-resume.md). A restarted source forgets that its copy is stale.
- [AN2](bug-an2-spool-holds-up-the-start.md). An agent does not start while the disk of its audit spool hangs.
- [AN3](bug-an3-second-consolidation.md). A second `host consolidate` makes the first exit with 1.
- [AR1](bug-ar1-disk-stays-aside.md). A disk stayed set aside while its domain's autostart was in doubt.
- [AR2](bug-ar2-restarted-before-the-resume.md). Two copies ran after a restart on the destination.
- [AR3](bug-ar3-no-definition-in-doubt.md). A move in doubt left no host with the definition.
- [AR4](bug-ar4-full-var-bars-a-departure.md). No domain can leave a host whose `/var` is full.
- [AR5](bug-ar5-phantom-managed-save.md). libvirt showed a managed save image that was none.
- [AR6](bug-ar6-spare-bitmaps-stay.md). A move that ended in precopy left its spare bitmaps.
- [C1](bug-c1-slow-link-livelock.md). A link that turned slow killed the guest, or made a precopy endless.
- [C2](bug-c2-timeout-charged-with-recovery.md). The postcopy timeout ran out while the source was on its way back.
- [C3](bug-c3-uncapped-backoff.md). Before Linux 6.15, a cut of 22 s outlasted a timeout of 30 s.
- [C4](bug-c4-source-never-says-its-pages-are-gone.md). A source whose pages were gone never said so.
- [C5](bug-c5-paused-while-the-agent-is-down.md). The guest stayed paused while the source's agent was down.
- [C6](bug-c6-trials-overflow.md). About 66 trials of a path overflowed a `Duration`.
- [C7](bug-c7-round-after-the-last.md). A supervised move could run past its last round (W8).
- [C8](bug-c8-threads-wait-for-room.md). A destination that waited for room gained 15 threads a second.
- [C9](bug-c9-long-downtime-goal.md). A downtime goal over 10 s paused the guest for 10 s, and failed.
- [C10](bug-c10-postcopy-crawls.md). Postcopy crawled on slow streams.
- [C11](bug-c11-control-fails-in-pause.md). One connection that failed in the pause failed the move.
- [C12](bug-c12-trickling-destination-holds-the-link.md). A far or trickling destination kept other moves off the link.
- [C13](bug-c13-full-connection-blocks-retransmissions.md). A trusted connection with no room blocked every retransmission.
- [C14](bug-c14-pause-on-a-full-link.md). On a slow link that is full, the handover could time out.
- [C15](bug-c15-fetched-page-comes-last.md). A guest waited for its page until the whole postcopy had ended.
- [C16](bug-c16-slow-urgent-connection-never-trusted.md). A slow urgent connection stayed on probation, and was never used.
- [C17](bug-c17-slow-streams-in-the-pause.md). With postcopy forbidden, streams that turned slow in the pause drew it out.
- [C18](bug-c18-no-postcopy-on-a-slow-shared-link.md). With postcopy forbidden, moves that shared a very slow link did not end, or paused for too long.
- [C19](bug-c19-postcopy-waits-for-full-sockets.md). Postcopy waited for all that the sockets of slow streams held.
- [C20](bug-c20-backoff-joins-two-outages.md). Before Linux 6.15, TCP's backoff can join two outages.
- [C21](bug-c21-silences-add-up.md). Two short silences added up across an absence of the destination's agent.
- [C22](bug-c22-forever-unresolvable.md). With no postcopy timeout, a source whose destination was removed could never be resolved.
- [C23](bug-c23-late-fetch-in-the-pause.md). A move stays in its pause though one connection works, if the load needs a page.
- [C24](bug-c24-fetch-after-the-guards-resume.md). A thawed source answered a fetch from a guest that ran again.
- [C25](bug-c25-awaited-page-comes-late.md). With one connection left, a guest waited over 3 s for a page.
- [CA4](bug-ca4-long-pause-of-a-stream.md). A move by QEMU's stream fails if its pause lasts over 30 s.
- [CH1 to CH5](bug-ch1-chains-that-were-not-checked.md). A copy could still lie on the wrong chain.
- [CH6](bug-ch6-config-drive-in-local-directories.md). A config drive in `local_directories` was not sent.
- [CH7](bug-ch7-unmounted-disk-never-put-back.md). A disk that was set aside stayed so, if it was not mounted at the verdict.
- [CL1](bug-cl1-old-end-answers-a-poll.md). A completed move hid the one under way.
- [CL2](bug-cl2-replaced-rebalance.md). `rebalance back` exited with 0 for another rebalance's end.
- [CL3](bug-cl3-set-forgets-never.md). `vm set` dropped a VM's `--postcopy never`.
- [CL4](bug-cl4-rebalance-with-a-fault.md). A fault in a rebalance's last move gave exit code 0.
- [CL5](bug-cl5-two-sets.md). Of two `vm set` at once, one was lost.
- [CL6](bug-cl6-unheard-host-is-empty.md). A host that the leader had not heard passed for empty.
- [CL7](bug-cl7-renamed-domain.md). A renamed domain was moved though it was pinned.
- [CL8](bug-cl8-shut-off-namesakes.md). `vm unpin` chose among shut-off namesakes.
- [CL9](bug-cl9-repeated-drain.md). A repeated drain dropped `--unmovable shut-down`.
- [CL10](bug-cl10-dry-run-says-blocked.md). A dry run said `blocked` of a drain that worked.
- [CL12](bug-cl12-name-not-found.md). One controller's lost name failed every command.
- [CL13](bug-cl13-brownout-rounded-away.md). `--max-brownout 500us` became no limit.
- [CL14](bug-cl14-follow-on-a-full-disk.md). `events --follow` on a full disk exited with 0.
- [CL15](bug-cl15-removed-from-rollout.md). A rollout exited with 0, and a host of it was in service unpatched.
- [CL16](bug-cl16-etcd-certificate-newline.md). etcd's client certificate needed a newline at its end.
- [CL17](bug-cl17-rollout-ends-before-it-began.md). After the clock was put right, a rollout ended before it began.
- [CN1](bug-cn1-defined-base-shows-through.md). A base that only the definition lists showed through a whole copy.
- [CN2](bug-cn2-whole-copy-on-an-old-base.md). A whole copy went into an overlay on a stale base.
- [CN3](bug-cn3-variable-store-unguarded.md). UEFI variables in a `<varstore>` had none of the guards.
- [CN4](bug-cn4-definition-keeps-the-old-format.md). A definition went along with a copied disk's old format.
- [CN5](bug-cn5-config-drive-with-no-copy.md). A server that boots from a volume could not move with its config drive.
- [CN6](bug-cn6-listed-chain-hides-a-header.md). A top image was copied onto a header that named another base.
- [CN7](bug-cn7-stream-stalls-in-its-pause.md). One silent connection of a disk's copy keeps a guest paused for 30 s.
- [CO1](bug-co1-long-pause-for-a-dead-destination.md). A paused guest waited for a dead destination for all of `--max-downtime`.
- [CO2](bug-co2-control-connection-ignores-limits.md). Pages on the control connection ignored every bandwidth limit.
- [CO3](bug-co3-reservation-ends-in-the-pause.md). A reservation ended 2 s into the pause.
- [CO4](bug-co4-slow-link-after-a-fast-move.md). After a fast move, a link that had turned slow failed move after move.
- [CO5](bug-co5-many-sources-on-a-slow-link.md). Many moves into one slow link flooded it with replacement streams.
- [CO6](bug-co6-sigterm-leaves-a-postcopy.md). One SIGTERM ended an agent while a guest fetched from it.
- [CO7](bug-co7-counts-stop-at-the-timeout.md). A move that completed after its postcopy timeout had false figures.
- [CO8](bug-co8-long-frames-after-zeros.md). A run of zero pages could flood a slow link.
- [CT1](bug-ct1-offline-move-deletes-tpm.md). An offline move through the proxy deleted a TPM's state.
- [CT2](bug-ct2-added-host-forgets.md). A host that was added after a lost store was told to forget whom to start.
- [CT4](bug-ct4-old-command-cannot-block.md). f0f1ece6's `--unmovable block` was ignored, and the guest shut down.
- [CT7](bug-ct7-removed-after-patch.md). Removing a patched host made it `skipped`.
- [DI1](bug-di1-data-file-erased.md). A shared data file was copied onto itself.
- [DI2](bug-di2-shared-tpm-deleted.md). A move deleted a TPM's shared state, and a cancelled one blanked it.
- [DI3](bug-di3-volume-left-to-root.md). A pool's volume was left to root.
- [DI4, EV7](bug-di4-paused-domain-loses-variables.md). A paused domain lost its UEFI variables.
- [DI5](bug-di5-stream-loses-variables.md). QEMU's stream lost UEFI variables that were written in precopy.
- [DI6, EV8](bug-di6-defined-tpm-deleted.md). The state of a TPM that only the definition had was deleted.
- [DI7](bug-di7-cancelled-stream-spoils-checkpoints.md). A cancelled stream spoiled a local disk's checkpoints.
- [DI8](bug-di8-zeroed-overlay-deleted.md). An overlay with only zeroed clusters was deleted.
- [DI9](bug-di9-slice-never-moves.md). A local slice with an offset never moved.
- [DI10](bug-di10-cancel-crashes-the-source.md). A cancel in a disk's copy crashed the source's QEMU.
- [DI11](bug-di11-full-disk-drops-checkpoints.md). A full disk dropped checkpoints in silence.
- [DI12](bug-di12-neighbours-files-unprotected.md). An arrival took the files of a domain whose XML was not strict.
- [DI13](bug-di13-peer-cut-off-after-ten-seconds.md). Under the proxy, a destination hung up on its source after 10 s.
- [DI14](bug-di14-transient-disks-stay-aside.md). A transient domain's disks stayed set aside.
- [DK1](bug-dk1-unmounted-disk-passes-for-gone.md). A guest could start on a stale disk that was mounted late.
- [DK2](bug-dk2-spare-lacks-writes.md). After `resolve --resume`, an incremental backup was short, or refused.
- [DK3](bug-dk3-starts-on-the-templates-variables.md). A guest that was destroyed as it arrived could start on the template's UEFI variables.
- [DR1](bug-dr1-drain-removes-the-only-keys.md). A later move removed the only copy of a lost guest's keys.
- [DR2](bug-dr2-source-starts-a-second-copy.md). A source that kept a definition started a second copy.
- [DR4](bug-dr4-lost-guest-gets-blank-keys.md). A lost guest started on its source with blank UEFI variables and a new TPM.
- [DR5](bug-dr5-guest-runs-without-its-lease.md). A guest ran without its lease, and a third host started it.
- [DR12](bug-dr12-create-passes-the-blocker.md). `virsh create` ran a second copy on a host without decant's hook.
- [XP2, XP1](bug-xp2-refused-start-deletes-the-tpm.md). A lost guest was taken back with a new TPM, or with blank UEFI variables.
- [TC8, TC9](bug-tc8-defined-in-doubt.md). A destination in doubt started a guest that was defined again.
- [XP3, XP4, XP5](bug-xp4-returned-guest-stays-barred.md). A guest that was its host's again stayed barred.
- [TO7](bug-to7-resume-never-tells-the-source.md). `vm resolve --resume` said "resumed" of a copy that had ended.
- [R7-RC4](bug-rc4-change-after-libvirtd-restarts.md). After the source's libvirtd restarted, a tenant's change killed the guest or was lost.
- [R7-CL9](bug-cl9-kept-definition-goes-stale.md). After a move there and back, autostart was off, and deleted checkpoints were back.
- [DS1](bug-ds1-frozen-destination.md). A libvirtd that froze on the destination killed the guest on both hosts.
- [SS4, SS5](guest-events.md). A move lost a guest's pending reboot, and its panic.
- [SS6, WD1](bug-ss6-watchdog-in-postcopy.md). A watchdog ended a guest that waited for a page.
- [SS7](bug-ss7-variables-left-behind.md). A guest's UEFI variables stayed on its source, and copies of its keys piled up.
- [SS10](bug-ss10-failed-tpm.md). After a full disk, each move of a TPM's domain failed in its pause.
- [SS11](bug-ss11-shutdown-breaks-checkpoints.md). A shutdown under QEMU's stream broke the domain's checkpoints.
- [SS13](bug-ss13-copies-of-keys-stay.md). Renamed copies of a guest's keys stayed.
- [SS8](bug-ss8-abort-says-done.md). `virsh domjobabort` succeeded, and the guest moved.
- [SS9](bug-ss9-hard-reboot-counted-as-lost.md). A tenant's hard reboot counted as a lost VM.
- [DK1](bug-dk1-zero-write-aborts-qemu.md). A zero write aborted QEMU under a blocking mirror.
- [QH1, QH2](bug-qh1-nbd-server-ends-qemu.md). A client of its NBD server could hang or abort QEMU 7.2.
- [LS1](bug-ls1-suspend-after-the-guard.md). A dead agent's pause can come after its guard has gone.
- [BF1](bug-bf1-blank-file-stays.md). A blank file stayed if the destination's libvirtd died in the set-up.
- [LB1](bug-lb1-backup-meets-the-mirror.md). A backup that meets a failed move's mirror can crash libvirtd 9.0.
- [LK1](bug-lk1-mirror-ends-in-a-pause.md). After a mirror had failed in the pause, QEMU 7.2 could start no other.
- [OS1](bug-os1-odd-size-aborts-qemu.md). Copying a raw file that ends within a block aborted QEMU.
- [SS1](bug-ss1-restart-in-the-set-up.md). A restart in a move's set-up went unnoticed.
- [SS2](bug-ss2-base-changes-after-its-hash.md). A local base that changed after its hash became the guest's.
- [SS3](bug-ss3-snapshot-in-the-set-up.md). An internal snapshot that was taken in the set-up was lost.
- [E9](bug-e9-dead-vm-listed-from-an-old-store.md). After the store was put back, a dead VM was listed as `running`.
- [E10](bug-e10-end-without-an-event.md). A move that ended while nobody led gave no event.
- [E15](bug-e15-cordon-does-not-bind-virsh.md). `virsh` could start a domain on a drained host.
- [E20](bug-e20-qemu-refuses-longer-virtqueues.md). A virtio guest cannot move from Debian's QEMU 10.0.13 to 11.1.
- [E24](bug-e24-revoked-in-the-handover.md). A move whose certificate is revoked in its handover could not reconnect.
- [E25](bug-e25-abort-at-exit.md). A process that exited during a TLS handshake could abort.
- [E26](bug-e26-drain-just-after-a-move.md). A drain just after a move was called blocked for a moment.
- [E27](bug-e27-load-failure-loses-its-reason.md). A failed load could lose its reason.
- [EV1](bug-ev1-asleep-in-the-stream.md). A guest that fell asleep under QEMU's stream could not be woken.
- [EV2](bug-ev2-definition-on-the-old-disk.md). A snapshot on the destination left the definition on the old disk.
- [EV3](bug-ev3-checkpoints-lost-behind-a-job.md). A long job on the destination made a move drop its checkpoints.
- [EV4](bug-ev4-shut-down-though-movable.md). A guest that could move was shut down.
- [EV5](bug-ev5-cancel-aborts-another-job.md). The cancel of QEMU's stream aborted someone else's job.
- [EV6](bug-ev6-cancel-restores-autostart.md). A cancelled move turned autostart on against the operator.
- [F2](bug-f2-replacements-take-every-batch.md). Replacements that could not work took every batch.
- [F5](bug-f5-start-on-a-stale-disk.md). A lost VM could start on the disk that it had left.
- [F14](bug-f14-network-disk-of-the-same-name.md). A network disk of the same name and size passed for the guest's.
- [F17](bug-f17-old-copy-stores-bitmaps.md). A copy that had left could write to the guest's image.
- [FL1](bug-fl1-json-fills-an-agent.md). A host's requests within the limits fill an agent.
- [FL2](bug-fl2-stale-copy-resumed.md). A copy that is known to be stale can be resumed.
- [FL3](bug-fl3-old-move-takes-new-vm.md). At a takeover an old move carries off a later VM of that name.
- [FL4](bug-fl4-audit-after-refusals.md). After 20 refusals a host's command is carried out before it is logged.
- [FL5](bug-fl5-back-misses-a-silent-host.md). `rebalance back` exits with 0, and the VM is on a host that fell silent in the drain.
- [FL6](bug-fl6-back-loses-a-vm.md). `rebalance back` loses a VM, and exits with 0.
- [FL7](bug-fl7-domain-leaves-for-a-silent-host.md). A domain that `virsh` moves to a silent host is not listed.
- [GD1](bug-gd1-data-file-in-a-later-header.md). A data file in a later header gives a guest a file of its destination.
- [GD2](bug-gd2-neighbours-shared-file.md). An arriving domain can empty another domain's shared file.
- [FR1](bug-fr1-own-name-passed-on.md). A call that repeated the domain's name was left to libvirt.
- [FR2, FR3, FR5, FR6 and FR8 to FR12](ordinary-hosts.md). Hosts between which `virsh migrate` worked, and a drain did not.
- [FR7](bug-fr7-set-up-grows-with-the-square.md). A move's set-up grew with the square of its disks.
- [GD3](bug-gd3-entity-in-the-log.md). A password that looks like an entity reaches the proxy's log.
- [GU1](bug-gu1-comma-gives-qemu-options.md). A comma in a firmware entry gave a guest a file of its destination.
- [GU2](bug-gu2-audit-stops.md). The audit trail stopped after 20 proxied moves an hour.
- [GU3](bug-gu3-revoked-operator-obeyed.md). A controller that was down obeys a revoked operator.
- [GU4](bug-gu4-socket-with-no-mode.md). A socket with no `mode` was connected to.
- [GU5](bug-gu5-host-fills-an-agent.md). A host's certificate made any agent run out of memory.
- [GU6](bug-gu6-name-of-dots.md). A domain named `..` deleted other domains' files.
- [GU7](bug-gu7-nvram-left-out.md). UEFI variables with no path overwrote another domain's.
- [GU9](bug-gu9-queue-outlives-caller.md). One host's questions kept other hosts out.
- [GU10](bug-gu10-long-rack.md). An oversized rack deposed the leader.
- [GU11](bug-gu11-password-in-log.md). A password reached the logs.
- [GU13](bug-gu13-copy-over-data.md). Under the proxy, a copy overwrote an image that held data.
- [H1](bug-h1-memory-limit-kills-nfs-writer.md). The memory limit killed a guest that wrote to NFS.
- [H2](bug-h2-hung-write-freezes-the-guest.md). One hung write, and a move froze the whole guest.
- [H3](bug-h3-stale-size-on-fuse.md). The destination had a stale size for a growing image.
- [H4](bug-h4-tmpfs-unmounted-under-guests.md). The RAM's tmpfs could be unmounted under running guests.
- [H5](bug-h5-hung-storage-holds-the-agent.md). Hung storage kept the agent from ending, and the next from starting.
- [H6](bug-h6-stop-kills-postcopy.md). An orderly stop of the agent killed a VM in postcopy.
- [H8](bug-h8-new-parameter-to-old-host.md). A VM with a new parameter could not move to an old host.
- [H9](bug-h9-recovery-kills-running-vms.md). Recovery killed running VMs.
- [H11](bug-h11-reader-freezes-the-writer.md). A reader of a disk kept its writer paused after a move.
- [H13](bug-h13-small-things-in-recovery.md). Small things in recovery.
- [H14](bug-h14-standstill-blamed-on-the-disks.md). A standstill of the agent was blamed on the guest's disks.
- [H15](bug-h15-both-directories-gone.md). With both directories emptied or changed, a host with running VMs passed for empty.
- [H16](bug-h16-state-dir-from-a-launch.md). A `state_dir` that was copied during a launch, and put back, made the agent kill the VM.
- [H17](bug-h17-lost-boot-id.md). A lost `boot` file passed for a reboot.
- [H18](bug-h18-stop-in-libvirts-precopy.md). An orderly stop in libvirt's own precopy left the guest paused.
- [H28](bug-h28-settings-edited-in-postcopy.md). An agent that came back with another `zero_pages` or `stream_port` could not finish a committed move.
- [H29](bug-h29-resume-not-repeated.md). A held copy whose resume failed once stayed `held`.
- [HA1](bug-ha1-ran-then-paused.md). A guest that had run on its destination was given back if it was paused.
- [HA3](bug-ha3-wake-up-ends-the-guest.md). The wake-up by reset ended a guest with `<on_reboot>destroy</on_reboot>`.
- [HA4](bug-ha4-edit-after-the-resume-undone.md). An edit after the resume was undone if the destination had a definition.
- [HA5](bug-ha5-time-zone-refused.md). A domain with `timezone='Europe/Paris'` could not move.
- [HA6](bug-ha6-saved-then-old-disk.md). After a snapshot and a save, the domain is defined with its old disk.
- [HA8](bug-ha8-vouched-stranger.md). One vouched server stood for any other.
- [HI1](bug-hi1-dead-vm-runs-again.md). A dead VM was `running` again once its removed host was added.
- [HI2](bug-hi2-running-on-a-drained-host.md). A VM was `running` on the drained host that it had left.
- [HI3](bug-hi3-unsent-move-in-doubt.md). A move that never began stayed `in-doubt`.
- [HI4](bug-hi4-unknown-names-too-few.md). After a restore, `unknown` left out the host that ran the VM.
- [HI5](bug-hi5-report-hides-a-gap.md). After a restore, the report lacked moves and did not say so.
- [HI6](bug-hi6-false-alarm.md). A store that was never lost was called lost.
- [HI9](bug-hi9-follower-drops-ends.md). `events --follow` dropped events after a controller's clock went back.
- [HI10](bug-hi10-long-silence-names-one.md). `unknown` named only the source of a move that had completed.
- [HI12](bug-hi12-canary-gets-a-vm.md). A canary with the untried patch went back into service.
- [HI14](bug-hi14-boot-on-an-unsaved-host.md). A VM was booted on a host that the store did not know to be in service.
- [HI15](bug-hi15-boot-that-waits.md). A boot that waited on its host was in no report, so its name was booted again.
- [HI16](bug-hi16-running-for-ever.md). A VM on a dead host stayed `running` while the lead kept changing.
- [HI18](bug-hi18-outcome-dropped-early.md). After a takeover an outcome was forgotten too early.
- [HI19](bug-hi19-show-picks-an-older-move.md). After a takeover `migration show VM` gave an older move.
- [HO1](bug-ho1-export-bars-the-resume.md). A kill in the pause left a guest with a network disk paused for good.
- [HO2](bug-ho2-slow-setup-fails-own-move.md). A slow call in a move's set-up failed it with a false reason.
- [HO3](bug-ho3-refusal-stands-for-ever.md). A whole guest stayed paused on its destination for an error that had passed.
- [I7](bug-i7-held-copy-waits-for-a-rebooted-source.md). libvirt's own migration stayed in `handover` for ever, once its source had rebooted.
- [I8](bug-i8-booted-vm-not-listed.md). A VM that `vm start` had booted was missing from `vm list`.
- [I10](bug-i10-held-source-keeps-its-commit.md). A guest stayed paused for a second timeout after both hosts were back.
- [IM3, IM4, IM5](bug-im3-gaps-in-three-fixes.md). Gaps in three fixes for a domain's files.
- [K5](bug-k5-gives-up-within-goal.md). With postcopy forbidden, a move gave up far within its goal.
- [K6](bug-k6-emulated-boots-abort.md). Emulated boots aborted or hung, and were repeated.
- [K7](bug-k7-paging-test-stopped-early.md). The paging test could not tell a timeout from a wrong page.
- [K8](bug-k8-vhost-net-test.md). The refusal of vhost-net had no reliable test.
- [K9](bug-k9-hugetlbfs-domain-untested.md). No test moved a domain on hugetlbfs.
- [K13](bug-k13-freed-page-tables.md). A discarded range could scan as clean.
- [K14](bug-k14-thread-missed-twice.md). A thread that two listings both missed was not waited for.
- [K19](bug-k19-hole-on-a-full-tmpfs.md). A guest that touches a hole on a full tmpfs dies.
- [K20](bug-k20-io-thread-hangs.md). The fallback still paused a guest whose disk has an I/O thread.
- [K25](bug-k25-restarts-renew-the-timeout.md). Each restart of the destination's agent began the postcopy timeout afresh.
- [K26](bug-k26-disk-locked-in-the-handover.md). A third party that locks a disk in the handover keeps the guest paused.
- [K27](bug-k27-frozen-or-killed-tracer.md). A tracer that is frozen or killed can stop a thread, or lose a signal.
- [K28](bug-k28-held-copy-never-gives-up.md). A held copy whose RAM could not be opened never gave up.
- [K30](bug-k30-reserved-room-taken.md). An operator's move took room that a rollout had reserved.
- [K33](bug-k33-dead-hosts-vms-running.md). A dead host's VMs were listed as `running` until it was removed.
- [K34](bug-k34-forgotten-move.md). A move that its controller and both hosts forgot got no outcome.
- [K35](bug-k35-moves-forgotten-by-the-clock.md). After its clock was set back, an agent forgot its newest moves first.
- [K36](bug-k36-fallback-untested.md). The fallback's limits, and resolving its held copy, had never run.
- [K37](bug-k37-domain-keeps-its-userfaultfd.md). A domain's QEMU keeps its userfaultfd for life.
- [K38](bug-k38-another-vms-disk-or-tap.md). A source could name another VM's disk, or any bridge or tap.
- [K40](bug-k40-userfaultfd-can-block.md). On Linux 6.9 a VMM could block the reading of its userfaultfd.
- [K41](bug-k41-ram-file-kept-open.md). A QEMU that was taken over during its launch could keep its RAM file open.
- [K42](bug-k42-follower-misses-revocation.md). A follower that had been down got the revocation list only when it led.
- [K43](bug-k43-tap-stayed-down.md). A tap stayed down after a move under Nova.
- [K44](bug-k44-agents-stalled.md). Two agents of nine stalled for five minutes on separate machines.
- [K45](bug-k45-agent-answered-too-late.md). An agent on the emulated machine answered too late.
- [K47](bug-k47-three-untraced-failures.md). Three failures that were each seen once.
- [K49](bug-k49-address-in-a-random-name.md). A test of the command failed if a random name held "IP".
- [K50](bug-k50-redirect-taken-for-a-failure.md). A test took a redirected move for a failed one.
- [K51](bug-k51-stale-breakpoint-in-the-nested-machine.md). The nested machine's kernel met a breakpoint that was no longer there.
- [K52](bug-k52-no-gap-to-be-in.md). A script's disk lost a race for libvirt's job.
- [K53](bug-k53-writes-wait-without-a-guard.md). On an old kernel, writes wait if an agent and its guard both die.
- [K54](bug-k54-order-before-the-redial.md). A script gave an order before the controller had heard a restarted agent.
- [K55](bug-k55-killed-while-autostart-is-lent.md). A VM was lost if its new QEMU died while autostart was lent.
- [L1](bug-l1-fallback-runs-two-copies.md). libvirt's own migration ran two copies after one broken connection.
- [L2](bug-l2-fallback-leaves-autostart.md). libvirt's own migration left autostart on a drained host.
- [L3](bug-l3-source-gets-root.md). A source got root on its destination, or aborted its agent.
- [L4](bug-l4-source-gets-any-file.md). A source got any file of its destination, and any domain's definition.
- [L5](bug-l5-failed-flush-ignored.md). The engine ignored a flush that failed in the pause.
- [L6 (H10)](bug-l6-guest-moved-onto-another-disk.md). A guest was moved onto another file of its disk's path.
- [L7](bug-l7-drain-overwrites-another-disk.md). A drain overwrote the disk of another domain.
- [L8](bug-l8-local-block-device-not-copied.md). A block device in `local_directories` was not copied.
- [L9](bug-l9-source-runs-after-commit.md). The source's copy of a domain could run after the commit.
- [L10 (X5)](bug-l10-definition-lost.md). Three ways to lose a domain's definition.
- [L12](bug-l12-autostart-and-checkpoints-dropped.md). Autostart and checkpoints were dropped.
- [L13](bug-l13-power-cut-brings-definition-back.md). A power cut after `drained` brought back the source's definition.
- [L14](bug-l14-drained-while-libvirtd-is-frozen.md). `drained` while libvirtd was frozen and a guest ran.
- [L15](bug-l15-fallback-false-completed.md). `completed`, of a domain that never left.
- [L16](bug-l16-managed-save-blocks-drain.md). An old managed save image kept a drain from ending.
- [L16](bug-l16-odd-domain-blocks-host.md). One odd domain kept every domain of its host from being listed or moved.
- [L16](bug-l16-slow-prepare-and-false-promises.md). A slow Prepare, or a domain that was promised to the engine in vain, kept a drain from ending.
- [L18](bug-l18-escaped-qemu-grows-agent.md). An escaped guest chose how much memory its agent took.
- [L19](bug-l19-fallback-paused-for-a-query.md). One failing disk kept a guest paused after libvirt's own migration, and only the log said so.
- [L20](bug-l20-phantom-after-prepare.md). A libvirtd that died in Prepare left a domain that was starting for ever.
- [L21](bug-l21-first-starts-hang-libvirtd.md). Domains that arrived side by side hung a fresh libvirtd.
- [L22](bug-l22-mounted-disk-stays-roots.md). A disk whose only name is a mount stayed root's.
- [L23](bug-l23-shared-local-disk-split.md). A move split a local disk that two domains shared.
- [L24](bug-l24-defined-disk-left-behind.md). A disk that only the definition named was left behind.
- [L25](bug-l25-disk-served-by-its-host.md). A guest moved onto what another host served at its disk's socket.
- [L26](bug-l26-swapped-images.md). A move swapped two images that had swapped names.
- [L27](bug-l27-fallback-overwrites-other-files.md). libvirt's own migration overwrote another domain's UEFI variables or NVDIMM.
- [L28](bug-l28-fallback-corrupts-shared-nvdimm.md). libvirt's own migration wrote old pages into a running guest's NVDIMM.
- [L29](bug-l29-old-bitmap-bars-return.md). A domain with a checkpoint could not return to the local disk that it had left.
- [L30](bug-l30-failure-told-as-a-cancel.md). A failure at the destination was told as "cancelled by an operator".
- [L31](bug-l31-fallback-ignores-max-throttle.md). libvirt's own migration throttled a guest beyond `--max-throttle`.
- [L32](bug-l32-fallback-to-a-dead-agent.md). libvirt's own migration went on to a host whose agent had died.
- [L33](bug-l33-base-of-a-copied-disk.md). A copied disk got another domain's disk for its backing file.
- [L34](bug-l34-disk-on-the-command-line.md). A disk on QEMU's command line was not proven.
- [L35](bug-l35-overlay-on-the-destination.md). An overlay on the destination passed for the shared storage beneath it.
- [L36](bug-l36-hung-storage-stops-the-survey.md). One domain on hung storage hid every other from the agent.
- [L37](bug-l37-multifd-aborts-the-source.md). A failed multifd migration aborted the source's QEMU.
- [L38](bug-l38-blocker-freezes-a-failed-stream.md). The resume blocker froze a guest whose stream failed in the pause.
- [L41](bug-l41-root-owns-the-disk-after-prepare.md). Root owned a running guest's disk after libvirtd died in Prepare.
- [L42](bug-l42-libvirt-forgets-an-arrived-guest.md). libvirt forgot an arrived guest whose definition only the agent could write.
- [L43](bug-l43-slow-source-taken-for-silent.md). A destination gave up on a source that was still taking its order.
- [L44](bug-l44-slow-start-of-a-stream.md). QEMU's stream failed if libvirt took 30 s to start it.
- [L45](bug-l45-unnamed-shared-device-erased.md). A shared device with no name was erased if it was listed as local.
- [L46](bug-l46-given-back-to-a-dead-source.md). A guest that cannot resume is given back to a dead source.
- [L47](bug-l47-slow-to-finish-its-stream.md). A stream that had been sent whole failed its move.
- [LA2](bug-la2-never-ran-for-any-host.md). Any host hears that another's guest never ran.
- [LT1](bug-lt1-unmounted-pool.md). A guest could start on a stale volume of a pool that was mounted late.
- [LT3](bug-lt3-old-definition-stale-variables.md). An old definition can start a guest without its UEFI variables.
- [LT5](bug-lt5-put-back-lacks-checkpoints.md). A UEFI guest is put back without its checkpoints.
- [LT6](bug-lt6-unmounted-never-set-aside.md). A stale disk that is mounted late bars the return of its guest.
- [LT7](bug-lt7-carried-bitmap-lacks-writes.md). Under libvirt 12, a backup after `resolve --resume` was short.
- [M1](bug-m1-failed-host-taken-for-empty.md). A host that once failed in a rollout was taken for empty.
- [M2 (K29)](bug-m2-orphaned-hook.md). An orphaned hook rebooted a host that had VMs again.
- [M3 (L11)](bug-m3-destroy-kills-namesakes.md). `vm destroy` killed two different domains of one name.
- [M4](bug-m4-rollout-waits-for-ever.md). A rollout waited for ever for a host that could not be emptied.
- [M5](bug-m5-old-store-believed.md). An old store was believed from its second term on.
- [M6](bug-m6-old-store-mid-rollout.md). An old store that was noticed still ran a hook again, or opened its host.
- [M7](bug-m7-empty-store-believed.md). An empty store was believed, against an agent's word.
- [M8](bug-m8-discard-kills-guest.md). The advice of a drain, `vm resolve --discard`, killed a guest that ran.
- [M9](bug-m9-unfinished-request.md). A monitor's or any host's certificate kept a host from being drained.
- [M10](bug-m10-lying-host.md). One lying host stopped, aborted or bloated the controller, and harmed honest hosts.
- [M11](bug-m11-remove-while-patching.md). `host remove` and `host add` ran a second hook beside the first.
- [M12](bug-m12-lease-outlives-term.md). An ended term kept its etcd lease, so nobody could lead.
- [M13](bug-m13-small-ones.md). Six small false answers of the controller.
- [M14](bug-m14-drain-overtakes-cancel.md). A drain that was repeated just after a cancel waited a minute.
- [M15](bug-m15-reboot-just-before-the-hook.md). A reboot just before the hook was taken for the hook's.
- [M16](bug-m16-refusal-repeated-for-a-diskless-vm.md). A refusal for disks was repeated for a VM that has none.
- [M17](bug-m17-patching-with-vms.md). A host that ran VMs was shown as `patching`.
- [M18](bug-m18-end-told-twice.md). A move's end gave two events.
- [M19](bug-m19-stored-outcome-ignored.md). A new controller did not resolve a held copy by the stored outcome.
- [M20](bug-m20-ssh-drops-in-the-hook.md). A hook whose ssh lost its connection counted as ended.
- [M21](bug-m21-fraction-in-the-settings.md). A VM with a long fraction in its settings could never move.
- [M22](bug-m22-patching-host-taken-for-empty.md). A host that had VMs after its handover was taken for empty, which made a second copy.
- [M29](bug-m29-unsent-move-stays-in-doubt.md). A move that never began stayed `in-doubt` if its VM moved again first.
- [M33](bug-m33-morning-by-the-clock.md). The report and `rebalance back` chose moves by the clock.
- [MX1](bug-mx1-destroyed-before-confirm.md). After a restore, a live VM was `failed`, and `vm destroy` exited with 0.
- [MX2](bug-mx2-waiter-exits-with-2.md). A waiting command exited with 2 after it had moved VMs.
- [MX3](bug-mx3-repeated-drain-after-upgrade.md). After an upgrade, a repeated drain dropped its `--unmovable shut-down`.
- [N1](bug-n1-drained-with-unlisted-guests.md). "Drained", while libvirt's domains ran.
- [N2](bug-n2-log-stops-the-daemons.md). A log that could not be written aborted the daemons, and one that blocked hung them.
- [N3](bug-n3-munlock-refused.md). No VM could move where `munlock` is refused.
- [N4](bug-n4-package-from-tmp.md). install.md gave root to any local user.
- [N5](bug-n5-host-added-as-loopback.md). `enroll`, run on one of the hosts, added it as 127.0.1.1.
- [N6](bug-n6-dead-libvirtd-unseen.md). The doctor and the metrics missed a dead libvirtd, and the fallback's stalls.
- [N7](bug-n7-hook-reboots-too-soon.md). The runbook's hook had patched hosts called `failed`.
- [N8](bug-n8-small-ones-in-the-command.md). Six small ones in the command.
- [N9](bug-n9-small-ones-in-enroll.md). Three small ones in `enroll`.
- [N10](bug-n10-which-migration.md). A command could mean the wrong migration, or the wrong host.
- [N11](bug-n11-doctor-passes-a-refused-certificate.md). The doctor passed a host whose certificate had expired.
- [NV1](bug-nv1-back-misses-novas-move.md). `rebalance back` exits with 0 while Nova still moves the server.
- [NV2](bug-nv2-arrival-on-a-drained-host.md). Nova moved a server onto a host that was called drained.
- [NV2 and NV6, in the controller](bug-nv2-drain-misses-an-accepted-move.md). A server arrives on a `drained` host.
- [NV3](bug-nv3-config-drive-never-moves.md). A server with a config drive, on local disks, cannot move.
- [NV4](bug-nv4-force-undone.md). A cloud's next step of the downtime undid a forced move.
- [NV5](bug-nv5-delete-pauses-rollout.md). A tenant's delete in precopy pauses the rollout.
- [O1](bug-o1-full-session-replaced.md). A full session was replaced, which closed the only connection that worked.
- [O5](bug-o5-destroy-says-try-again.md). `vm destroy` said "try again", having killed the VM.
- [O6](bug-o6-outcome-forgotten.md). Final outcomes were gone after a restart of the controller.
- [O7](bug-o7-client-never-pings.md). A call sometimes waited two minutes for a dead server.
- [OP1](bug-op1-kernel-kept-back.md). The runbook's hook installed no new kernel.
- [OP2](bug-op2-unconfirmed-stays-off.md). After a restore, a domain was shut down and never started.
- [OP3](bug-op3-lock-lifted.md). A host that might still reboot stopped refusing `virsh start`.
- [OP4 and HI13](bug-op4-hi13-lost-vm-uncounted.md). A VM that was lost across a change of leader did not pause the rollout.
- [OP5](bug-op5-skips-failed-host.md). `--skip-patched` left out a host that had failed under 39a7c91.
- [OP6](bug-op6-another-rollouts-exit-code.md). A waiting `rollout start` gave another rollout's exit code.
- [OP7](bug-op7-shut-down-in-backup.md). A domain was shut down in its backup.
- [OP8](bug-op8-restart-forgotten.md). A domain that was shut down was forgotten.
- [OP9](bug-op9-restore-opens-patching-host.md). After a restore, a VM was moved to a host in mid-patch.
- [PK1, PK2](bug-pk1-hooks-under-security-modules.md). SELinux and AppArmor refused decant's hooks.
- [PK3](bug-pk3-term-file-on-hung-disk.md). No agent restarts while the disk of its term file hangs.
- [PK4](bug-pk4-doctor-after-a-move.md). Just after a move, the doctor and a dry run called a drain blocked.
- [PX1](bug-px1-start-lock-in-novas-task.md). A drain killed a server that Nova was rebooting.
- [PX2](bug-px2-unconfirmed-resize.md). The source of an unconfirmed resize was drained.
- [PX3](bug-px3-resume-on-a-drained-host.md). A suspended server lost its RAM when it was resumed on a drained host.
- [PX4](bug-px4-cell-goes-down.md). A cell that went down made a host `drained`.
- [PX5](bug-px5-swap-disk-never-moves.md). A server with swap or an ephemeral disk never moved.
- [PX6](bug-px6-late-abort-gives-wrong-host.md). Nova's timeout just after the commit made it record the wrong host.
- [PX7](bug-px7-persistent-not-honoured.md). `--persistent --undefinesource` succeeded, and did neither.
- [PX8](bug-px8-disks-counted-as-memory.md). A copied disk was counted as memory.
- [PX9](bug-px9-old-abort-ends-new-move.md). An old move's abort answered Nova's poll of the next.
- [PX10](bug-px10-token-ends-in-move.md). Nova was given a token that expired in the move.
- [PX11](bug-px11-last-job-has-no-figures.md). After a move by the engine, the source's last job had only zeros.
- [PX12](bug-px12-new-verdict-fails-the-call.md). A domain that had just got a cloud's metadata failed its call to the proxy.
- [RC1, UP2](bug-rc1-restart-on-the-source.md). A source started a guest that ran elsewhere.
- [RC3](bug-rc3-only-disk-stays-aside.md). A guest that stayed has its only disk left set aside.
- [RD3](bug-rd3-suspend-just-before-a-fault.md). A suspend just before a fault of the source was undone.
- [RD4](bug-rd4-killed-agent-leaves-a-tmpfs.md). An agent that was killed in Prepare left a tmpfs mounted.
- [RD8](bug-rd8-forced-guest-stays-paused.md). A guest that was paused to force its move stays paused if the agent is down.
- [RE1](bug-re1-resumed-by-hand.md). The source was resumed after the guest had run on its destination.
- [RE2](bug-re2-old-definition-wins.md). An edit in postcopy made the destination's old definition win.
- [RE3, RE4, RE5](bug-re3-whole-guest-called-lost.md). A guest that was saved, moved on or shut down was called lost.
- [RE6, RE7](bug-re6-suspend-in-postcopy.md). A suspend or resume in postcopy was undone.
- [RE8](bug-re8-downtime-outlives-move.md). A cancelled stream left its downtime limit on the domain.
- [RE9, RE10](bug-re9-waiting-call-aborts-qemu.md). A waiting call aborted Debian 12's QEMU.
- [RE11](bug-re11-offer-hangs-domain.md). A move just after a backup's start held up the domain for 30 s.
- [RQ1, RQ3](bug-rq1-suspend-undone-by-a-failure.md). A move that failed undid a suspend or a resume.
- [RQ2](bug-rq2-both-hosts-lose-power.md). A guest's only disk stayed set aside, and the doctor advised removing it.
- [TP1](bug-tp1-empty-tpm-state.md). A destination's power cut left an empty TPM state.
- [PD1, SP1](files-soak.md#with-seeds). Under the proxy, an edited definition started a guest on its old disks. A snapshot kept a failed move from ending.
- [KS2](keeping-seeds.md#when-an-old-disk-may-be-overwritten). An old disk was overwritten though its guest had been restored from an older backup.
- [FS1](bug-fs1-failed-before-the-first-scan.md). Running domains were called `failed` before their agent's first scan.
- [RQ9](bug-rq9-cut-off-leader-stays.md). A leader that was cut off from all agents led for longer than 10 s.
- [SO1](bug-so1-restarted-checkpoint-never-moves.md). A domain with a checkpoint of a shared disk could not move after a restart.
- [SO2](bug-so2-give-back-spoils-checkpoints.md). A guest that was given back lost the checkpoints of its shared disks.
- [SO7](bug-so7-resumed-source-leaves-a-copy.md). A destination could start its older copy after the source's was resumed.
- [SO8](bug-so8-snapshot-before-the-resume.md). A snapshot before the resume was undone.
- [ST2](bug-st2-network-disk-onto-itself.md). A shared network disk was copied onto itself.
- [ST3](bug-st3-unsafe-cache-by-proxy.md). The proxy moved a shared disk with `cache='unsafe'`.
- [ST4](bug-st4-destination-cut-from-storage.md). A destination that was cut off from storage got the guest.
- [ST5](bug-st5-one-of-two-disks-reset.md). With two disks on one server, a dead connection passed.
- [ST6](bug-st6-lun-resized-in-the-set-up.md). A LUN that was resized in the set-up arrived with its old size.
- [ST7](bug-st7-copy-never-flushed.md). A copy into a given place was never flushed.
- [ST8](bug-st8-defined-network-disk.md). A network disk that only the definition named was not proven.
- [ST9](bug-st9-drained-host-serves-disk.md). A drained host still served a guest's disk.
- [SRE1](bug-sre1-bad-kernel-kills-the-fleet.md). A kernel that crashed under guests killed the fleet.
- [SRE3](bug-sre3-retry-forgets-the-night.md). A retry made `rebalance back` forget the night.
- [SRE4](bug-sre4-etcd-drops-the-rules.md). Going over to etcd dropped every rule.
- [SRE5](bug-sre5-edited-configuration-file.md). The runbook's upgrade stopped at an edited configuration file.
- [SRE6](bug-sre6-suspend-pages.md). An owner's suspend paged the operator.
- [FR4](bug-fr4-huge-pool-counts-as-room.md). The pool of huge pages counted as room.
- [ST10](bug-st10-snapshots-left-by-the-proxy.md). The proxy left internal snapshots behind.
- [ST11](bug-st11-server-hangs-in-stream.md). A server that hung during QEMU's stream froze the guest.
- [ST12](bug-st12-held-after-a-power-cut.md). After a destination's power cut, a stale copy stayed held.
- [ST13](bug-st13-idle-disk-after-restart.md). A restart of an idle disk's NBD server blocked a drain.
- [ST15](bug-st15-place-that-cannot-work.md). A dry run passed a place that could never take the copy.
- [T1](bug-t1-crawling-move-switched-over.md). Two tests raced a move that switched over by itself.
- [TO1](bug-to1-reboot-in-postcopy.md). An orderly reboot killed the source's QEMU in postcopy.
- [TO2](bug-to2-removed-and-added.md). `host remove` and `host add` opened a host whose hook still ran.
- [TO3](bug-to3-nova-move-forgotten.md). Two servers of one anti-affinity group were sent to one host.
- [TO4](bug-to4-etcd-certificates.md). Renewed certificates for etcd were never read.
- [TO6](bug-to6-nova-ignores-parameters.md). A drain through Nova ignored a server's lasting parameters.
- [TO7](bug-to7-dead-compute-service.md). A patch that broke nova-compute passed on every host.
- [TO8](bug-to8-back-after-a-restore.md). After a restore, `rebalance back` exited with 0 with VMs on the wrong hosts.
- [TO9](bug-to9-enroll-on-a-follower.md). `enroll` added no host while its controller was a follower.
- [TO10](bug-to10-second-authority.md). `enroll` made a second authority.
- [UP1](bug-up1-stop-waits-for-libvirtd.md). The agent's stop and libvirtd's restart waited for each other.
- [UP3](bug-up3-cut-that-refuses.md). A cut that refuses connections passed for a dead agent.
- [UP4](bug-up4-move-to-a-scheduled-reboot.md). A move goes on to a host that has since scheduled its reboot.
- [UP5](bug-up5-enroll-replaces-an-address.md). A repeated `enroll` replaced a host's address.
- [UP7](bug-up7-lost-guest-defined-for-ever.md). A lost guest was defined again after each undefine.
- [V1](bug-v1-dimm-unplugged-in-postcopy.md). Unplugging a DIMM in postcopy killed the VM.
- [V2](bug-v2-resize-in-setup.md). A disk that was resized during set-up rejected the guest's writes.
- [V3](bug-v3-power-cut-leaves-definition.md). A power cut in mid-move left a definition behind.
- [W1](bug-w1-unreadable-page-kills-vm.md). One unreadable page, and decant killed a running VM.
- [W2](bug-w2-discarded-ram-sent-as-zeros.md). RAM that a source discarded as it exited was sent as zeros.
- [W3](bug-w3-poisoned-page-ends-agent.md). A poisoned page in a RAM file ended the agent.
- [W4](bug-w4-balloon-hole-without-room.md). A balloon's hole, with no room, killed the VM at once (K18).
- [W5](bug-w5-huge-pages-needed-to-serve.md). Serving a ballooned hugetlbfs guest needed free huge pages.
- [W6](bug-w6-freed-page-arrives-stale.md). A clean page that the balloon freed arrived with its older contents (K12).
- [W7](bug-w7-too-many-holes.md). A huge guest with scattered holes overflowed a message.
- [W9](bug-w9-nested-guests.md). The engine took domains that run guests of their own, and destinations that were untested.
- [W10](bug-w10-mapping-split-while-opened.md). A mapping that changed while a new agent opened it cost the VM.
- [X1](bug-x1-lost-host-never-reported.md). Under the proxy, a host that was lost after the commit was never reported.
- [X2](bug-x2-held-copy-needs-controller.md). Nothing could resume a whole, paused copy.
- [X3](bug-x3-start-waits-for-the-job.md). A start that waited for the move's job booted the domain again on the source.
- [X4](bug-x4-declined-job-in-the-way.md). With no fault, moves that were left to libvirt failed at random.
- [X6](bug-x6-restart-gives-wrong-host.md). A restart of libvirtd after the commit gave Nova the wrong host.
- [X7](bug-x7-caller-dies-guest-moves.md). A caller died in precopy, and its guest moved all the same.
- [X8](bug-x8-failed-though-moved.md). The call failed though the guest ran whole on the destination.
- [X9](bug-x9-forced-guest-left-paused.md). A guest that was paused to force its move through was left paused.
- [X10](bug-x10-suspended-guest-queues.md). A guest that was paused to force its move through waited behind other moves.
- [X11](bug-x11-fails-at-round-200.md). Busy and big guests failed at round 200, before Nova could step in.
- [X12](bug-x12-greedy-caller.md). Any local user could make the proxy take memory and threads without limit.
- [X13](bug-x13-late-poll.md). A late poll saw a lost guest as completed, or a failed move as running for ever.
- [X14](bug-x14-undefine-refused.md). The guest had moved, and the call never returned.
- [X16](bug-x16-grants-left-behind.md). Grants stayed in libvirt for ever.
- [X17](bug-x17-move-to-its-own-host.md). A move to the domain's own host hung for a minute.
- [Y1](bug-y1-stranger-piles-up-threads.md). A stranger with no certificate shut an agent's peers out, and aborted it.
- [Y2](bug-y2-source-piles-up-connections.md). A destination made its source pile up connections and threads.
- [Y3](bug-y3-messages-take-gigabytes.md). A peer's messages took gigabytes.
- [Y4](bug-y4-too-many-regions.md). A guest with many regions aborted its source.
- [Y5](bug-y5-thread-cannot-start.md). A thread that could not start aborted the agent.
- [`vm destroy` did not say that it had killed a held copy](bug-destroy-hides-a-kill.md).
- [`enroll` took a comment for a setting, and changed the file's mode](bug-enroll-misreads-a-kept-file.md).
- [The reason of an `unknown` VM was 2 KB long](bug-long-reason.md).
- [A revoked host's certificate still worked](bug-revoked-host-still-works.md).
- [A test's script could act on the real machine](bug-scripts-on-the-real-host.md).
- [A source gave its cause as "silent for 0ns"](bug-silent-for-0ns.md).
- [A source could start a guest with its old UEFI variables and TPM state](bug-stale-state-on-the-source.md).
- [A VM that was listed as `failed` is `running` again](bug-failed-vm-runs-again.md).
- [A guest that was given back left a definition on its destination](bug-given-back-leaves-a-definition.md).
- [A source that lost power in Confirm started on its stale disk](bug-power-cut-in-confirm.md).
- [A guest that was saved and restored was said to be shut off](bug-saved-guest-called-shut-off.md).
- [A rebalance's dry run did not wait for Nova](bug-dry-run-ahead-of-nova.md).
- [A drain disabled the compute service of another host with the same short name](bug-namesakes-service-disabled.md).
- [After the store was put back, `vm destroy` said that a running VM did not exist](bug-old-store-denies-a-vm.md).
- [Disabling a dead compute service passed for its heartbeat](bug-write-passes-for-a-heartbeat.md).
- [A move did not end if its definition could not be synced](bug-unsynced-definition-hangs-the-move.md).
- [A record that was all but full left the guest paused on both hosts](bug-full-record-leaves-the-guest-paused.md).
- [A watchdog that could not be stopped reset a patched host under its guests](bug-watchdog-left-armed.md).
- [A host that had forgotten its trial took guests, and its timer killed them](bug-trial-is-forgotten.md).
- [A cordoned canary passed with no guest, and a bad kernel cost 15 of 28 VMs](bug-canary-passes-empty.md).
- [The rollout after an abort trusted the unproven canary](bug-aborted-canary-is-trusted.md).
- [Four seconds of silence failed a healthy canary](bug-silence-fails-a-canary.md).
- [A silent host on its old kernel was skipped as patched](bug-silent-host-is-skipped.md).
- [Guests died or stopped on a patched host, and the rollout exited with 0](bug-harm-on-trial-uncounted.md).
- [A host that served an idle guest's disk was called drained](bug-idle-client-loses-its-server.md).
- [An online renewal deleted the only key of an agent](bug-renewal-deletes-the-key.md).
- [A rotation lost the new authority if `ca.pem` had no last newline](bug-rotation-glues-authorities.md).
- [A selector that named a key twice kept only the last](bug-selector-keeps-the-last.md).
- [R7-CL1](bug-stopped-guest-polls-as-moved.md). A guest that stopped in a move's set-up polled as moved.
- [R7-CL2](bug-rollback-deletes-newest-disk.md). Nova's rollback deleted the newest disk of a guest that was lost in postcopy.
- [R7-CL11](bug-controller-fails-call-of-moved-guest.md). A call failed while its guest ran on the destination.
- [SD2](bug-base-shows-through-a-seed.md). After a copy ahead, a guest read its base where it had written zeros.
- [SD3](bug-base-shows-through-at-a-restart.md). After a plain move and a restart, a guest read its base where it had written zeros.
- [SD4, SD5](bug-snapshot-in-a-copy-ahead.md). A snapshot and its commit during a copy ahead lost writes, or a whole overlay.
- [SD6](bug-base-rewritten-in-a-pass.md). A base that was copied again during a pass corrupted the seed.
- [SD7](bug-upload-is-undone.md). An upload into a running guest's volume was undone by its move.
- [SK9](bug-write-to-a-volume-is-undone.md). Another process's write to a local volume was undone by its move.
- [XD1](bug-write-through-a-loop-is-undone.md). A write through a loop device was undone by a move.
- [XD2](bug-upload-in-a-stream-is-undone.md). An upload during a move by QEMU's stream was undone.
- [XD3](bug-shared-base-rewritten-in-a-move.md). A shared base that was copied again during a move corrupted the overlay.
- [XD4](bug-neighbours-stop-voids-a-copy-ahead.md). A neighbour's stop voided every copy ahead on its base.
- [SD8](bug-copy-ahead-takes-an-old-disk.md). A copy ahead took a guest's old disk, and a cancel deleted it.
- [SD9](bug-uncounted-device-trusted.md). A device that someone had written to was trusted as a seed.
- [SD11](bug-clean-trips-over-itself.md). `host clean` removed one old disk of three, and gave a false cause for the rest.
- [SD12](bug-copy-ahead-bars-a-commit.md). A copy ahead barred a tenant's commit into a shared base.
- [SS2's rest](bug-mapped-write-behind-a-touch.md). A base that was written through a mapping, and then touched, passed for unchanged.
- [TC4](bug-fresh-without-one-of-its-seeds.md). A copy ahead stayed `fresh` after one of its disks had gone.
- [A destination with an old disk said that the guest never ran, and its source put stale disks back](bug-old-disk-denies-a-run.md).
- [A drain moved a stale second copy over the real one](bug-stale-twin-replaces-the-real-copy.md).
- [A guest waited for ever for a dead source that the store did not list](bug-source-that-the-store-lacks.md).
- [An import opened each host before it cordoned or labelled it](bug-import-opens-a-host.md).
- [`vm resolve` was obeyed before `host confirm`, and the domain ran twice](bug-resolved-before-the-confirm.md).
- [After one full disk, no certificate could be revoked](bug-torn-record-bars-revocations.md).
- [Guests that crashed while no controller led were never counted](bug-crashes-with-no-leader.md).
- [An imported pin had no effect on a domain that had been renamed](bug-imported-pin-of-a-renamed-domain.md).
- [`vm destroy` succeeded while a host that the store lacked ran the guest](bug-destroyed-before-the-confirm.md).
- [A local LUN's copy lost its guest's writes](bug-lun-loses-writes.md).
- [Zeros beside a write corrupted a qcow2 copy](bug-split-cluster-corrupts-qcow2.md).
- [Stopping the NBD server beside a block job hung QEMU](bug-export-beside-a-job-hangs-qemu.md).
- [A dry run broke the monitor of a domain with 25 snapshots](bug-long-chain-breaks-the-monitor.md).
- [A thin disk's copy took many times the space that it had booked](bug-copy-swells.md).
- [Copying a `copy_on_read` overlay filled its source](bug-copy-on-read-fills-the-source.md).
- [A blank volume of another size was found only once it had been filled](bug-place-of-another-size.md).
- [R7-PG1](bug-new-slot-ends-the-backends-log.md). Once virtio-mem added a slot in precopy, a backend's writes were missed.
- [R7-PG2](bug-packed-disk-loses-requests.md). A vhost-user disk with `packed='on'` lost requests.
- [R7-PG3](bug-pause-kills-a-busy-backend.md). A move killed a vhost-user disk that had several requests in flight.
- [R7-PG4](bug-suspended-guest-loses-its-request.md). QEMU's stream lost the request of a guest that was suspended just before.
- [R7-DR3](bug-backend-cache-stays-behind.md). A guest read older data from a vhost-user disk after its move.
- [R7-FD2](bug-share-is-not-mounted.md). A guest with virtiofs moved to a host that had not mounted its share.
- [A mirror that failed in a pause aborted its source's QEMU](bug-failing-mirror-aborts-a-pause.md).
- [R7-CL4](bug-huge-pages-turn-private.md). A move put a server's `memAccess='shared'` where Nova deletes it.
- [R7-CL6](bug-moves-edits-reach-the-definition.md). What a move had added to the running domain reached its definition.
- [A call was refused for a domain that a busy agent had yet to list](bug-call-before-the-scan.md).
- [R7-TL9](bug-unasked-postcopy.md). `decant migration postcopy` started a postcopy that the proxy's caller had not allowed.
- [A guest that was saved or shut down in a move was called `failed`](bug-saved-guest-is-called-failed.md).
- [A move turned autostart on again after a tenant had turned it off](bug-autostart-comes-back.md).
- [A move's end never came while `/var` was full](bug-full-disk-hangs-a-moves-end.md).
- [Failed moves left a disk under its own name, and the host started the guest on it](bug-failed-move-leaves-a-disk.md).
- [A lost guest started with the template's UEFI variables](bug-lost-guest-starts-on-template-variables.md).
- [`vm resolve --resume` dropped writes that the destination could have told of](bug-resume-drops-the-destinations-writes.md).
- [A move was `completed`, and its guest had never run](bug-completed-guest-never-ran.md).
- [R7-TC2](bug-old-disk-autostarts-a-guest.md). A host on an old disk autostarts a guest that has left it.
- [R7-PG9](bug-remnant-takes-booked-room.md). A failed move's remnant takes another guest's room.
- [R7-DR10](bug-rollout-goes-on-after-a-crash.md). A rollout goes on after a patched host has crashed.
- [R7-TL1, R7-TL2, R7-TL3](bug-ceph-snapshot-freezes-the-guest.md). The snapshot that identifies an RBD image freezes its guest.
- [R7-PG6, R7-PG7, R7-LM6](bug-video-memory-goes-in-the-pause.md). All used video memory is sent in the pause.
- [R7-PG5](bug-device-state-is-cut-off.md). A device state of over 64 MiB is cut off.
- [R7-LM3](bug-agent-starts-slowly.md). An agent's start takes the square of its domains.
- [R7-FD3](bug-huge-pages-are-given-away.md). An arriving guest's huge pages are given away.
- [R7-TL10](bug-encrypted-disks-outlast-finish.md). A move fails in its pause if its encrypted disks take over 40 s to open.
- [R7-LM7](bug-too-many-vms.md). A drain puts more VMs on a host than it may report.
- [R7-TL4](bug-limited-disk-never-moves.md). A busy guest whose disk has an I/O limit cannot move.
- [R7-FD8](bug-bitmaps-are-counted-in-the-pause.md). Bitmaps that are too big are found only in the pause.
- [R7-CL8](bug-restored-paused-cannot-move.md). A suspended domain that was saved and started again cannot move.
- [R7-FD10](bug-usb-bot-disk.md). A local USB disk of the model `usb-bot` blocks every drain.
- [R7-FD11](bug-optional-iso-is-gone.md). The deleted image of an optional CD blocks the drain.
- [R7-CL5](bug-forced-disk-copy-never-ends.md). A force-complete does not end a disk's copy under QEMU's stream.
- [R7-CL12](bug-off-in-the-disk-copy.md). A guest that powers off while QEMU's stream copies its disk can leave its move open.
- [R7-TL6](bug-proxy-lacks-a-pools-volume.md). The proxy fails a copy into a pool's volume that libvirt would make.
- [R7-DR9](bug-same-kernel-exits-with-0.md). `rollout start` exits with 0 for a host that is back on its old kernel.
- [R7-OP6, R7-OP7](bug-grub-stays-pinned.md). GRUB stays pinned to the old kernel.
- [R7-TL7, R7-TL8](bug-hung-set-up.md). A set-up that hangs raises TWO COPIES, and outlasts `--timeout`.
- [R7-OP9, R7-OP10](bug-enroll-leaves-broken-controllers.md). `enroll --controllers` reports controllers that do not work.
- [R7-OP11](bug-rotation-fails-the-doctor.md). After a rotation with `renew --online`, hosts fail the doctor.
- [R7-TL5](bug-false-downtime-of-a-stream.md). The downtime of QEMU's stream leaves out the disks' drain.
- [R7-LM4](bug-false-brownout.md). The time to define checkpoints is given as the guest's brownout.
- [R7-SK2, R7-SK5](bug-disk-changes-under-a-filter.md). A disk with `copy_on_read` moved wrongly after a resize or a pivot.
- [SK12](bug-zeros-under-an-unflushed-write.md). QEMU leaves zeros under an unflushed write, which the soak took for a loss.
- [R7-SK10](bug-base-shows-through-a-regrown-disk.md). A base showed through a flattened disk that had shrunk and grown again.
- [SK13](bug-late-bitmap-stays.md). A dead agent's last bitmap stayed in the guest's QEMU.
- [XA6](bug-mount-with-a-latin1-name.md). A mount whose name is not UTF-8 kept an agent from starting.
- [XP7](bug-late-verdict-retires-a-returned-guest.md). A late verdict sets aside a guest that has come back by virsh.
- [The rests of XD1 and SK9](bug-unannounced-writers.md). Writers that a move did not see.
- [R7-SK6](bug-prepare-repeats-a-refusal.md). A repeated `--prepare` gives a refusal that no longer holds.
- [SK3](bug-shrink-under-a-filter.md). After a shrink and a growth under a filter, a guest read its old data.
- [A move aborted QEMU 7.2, if a disk had subclusters and `copy_on_read`](bug-subclusters-under-a-filter.md).
- [A neighbour's stop failed the moves of every guest on its base](bug-neighbours-stop-fails-a-move.md).
- [R7-XP6](bug-lost-server-stays-barred.md). A server that was lost in a block migration could never come back by a cold move.
- [R7-XP7](bug-reclaim-leaves-the-call-open.md). After a guest was taken back, the proxy told Nova to delete its disk.
- [A power cut just after a write emptied an arrived guest's TPM](bug-power-cut-empties-an-arrived-tpm.md).
- [A backend's qcow2 over NBD, or its VDI file, loses the guest's writes in a move](bug-tables-in-the-backend.md).
- [A failed move's copy started, if the guest was defined there later](bug-defined-after-a-cancel.md).
- [A mount that only the destination has within a virtiofs share is not seen](bug-mount-on-the-destination.md).
- [A read-only virtiofs share with only directories at its top was refused](bug-share-of-directories.md).
- [R7-LM8, R7-LM5](bug-small-writes-on-a-slow-path.md). On a slow path each small write cost 64 KiB, or waited behind 16 MiB.
- [SK11](bug-busy-disk-is-outpaced.md). A move of a busy local disk failed as outpaced.
- [Thirty hosts into one slow link](bug-many-hosts-into-a-slow-link.md) overran it, and their destination.
- [A dry run's probe barred a copy ahead](bug-probe-counts-as-a-user.md).
- [A domain that only a newer release's engine carries never goes to a host of an older one](bug-refusal-of-an-older-engine.md).
