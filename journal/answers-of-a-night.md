# Wrong answers in the runbook's night

**Problem.** Following the runbook from the package, by hand, gave answers that no test had read. None harmed a VM.

| what was seen | cause | change |
| --- | --- | --- |
| "failed, and left cordoned", of a canary that had been uncordoned and ran VMs | The CLI took the cordon for part of the stage. | A member has `is_uncordoned`. A new stage would have broken clients that know only the old ones, and the host did fail. |
| After its source's reboot and a new leader, a move of 71 MiB, 467.9 ms and a downtime of 113.0 ms had 0 KiB, 618.8 ms and 111.2 ms | Two; see below. | The stored figures stand in for the source's view. |
| The report said `running`, and the status `blocked` | `blocked` is never stored, and the report read the stored state. | Both read one view. |
| One `rollout start` in three, whose only host failed, said `paused` and exited with 3 | The failure stores a pause, and only the next step finishes the rollout. A watch could read between them. | The view shows no pause once every turn is over. Finishing at each of the five places that count a failure would still have left the gap to a leader that died between the two writes. |
| A canary that had lost its migration address passed its checks | The controller is not on that network. | Other hosts try the address; see below. |
| `report --vm TYPO` exited with 0 | The name was only a filter. | It is an error, unless the VM is listed or a kept move has it: a destroyed VM can still be asked about. |
| A rebalance ended with "finished" alone | Nothing counted. | Its end counts the moves in the history since its start. A counter would cost a write for each move, or be lost with the leader. The price is that others' moves in that time count too. |
| "its patch hook has not been heard to end", of every healthy host | It was worded for the bad case. | "waiting for its patch hook to end". |

**The figures.** The first guess was that the destination's view hid the stored outcome. That explains the bytes and the duration, but not the downtime, which was read from the store already.
The store had an estimate: a destination's report can settle a move before its source has sent its last figures. So those now replace the stored ones.

That first fix left M34: the JSON gave 0 for counts that nobody knew, and the report kept the estimate, since its record is also an event and was never rewritten.
But an event has no figures, so that record now follows the outcome. It costs one more write, and only when figures come late. For the counts:

| option | verdict |
| --- | --- |
| Store them all | Some 28 keys, and the rounds, in each of a zone's 50,000 outcomes, which a new leader loads before it answers. And a host that dies before its last report would still leave zeros. |
| `null` for an unknown count | Clients of 39a7c91, its CLI too, read plain numbers. One such move would fail their whole list. |
| **Say whose counts are lacking** | Chosen. It covers each way to lose them: a reboot, a silent host, a new leader, and an agent's restart in mid-move, which nobody had reported. A count that is lacking is a lower bound. |

**The times.** The report's `patched` was about 110 ms early. Whatever happened between two of the planner's steps was dated by the earlier one. Each update now reads the clock.

**A second copy, after `--unmovable shut-down`.** The independent checker started a domain that a drain had shut down on a host whose agent was dead. `host uncordon` started it too: only hosts that were heard were asked.
Waiting until no host is unreachable would leave the seconds before a silence is noticed, and a libvirtd that hangs. So a start now waits for a scan of every other host that began after the start became due.
Hosts that a rollout has handed over empty are left out, since a zone always has some that reboot; starting a guest there is outside the fault model. The cost is some seconds for each start, and a domain that stays off while any other host is silent.
The checker broke the first form twice: an agent that had yet to scan was taken for one with no libvirt, and a copy under another name was missed. It also saw that one dead host would have had a rollout shut domains down that could not start.
A guest that was unpinned and moved while it was shutting down stayed off on its destination. Passing the duty to start it along with the move (d8d7f832) failed a fresh tester twice, with a guest that obeyed in precopy and in postcopy. So that was taken out, and such a domain is not moved.
That tester also found that libvirt's autostart booted a second copy after the reboot, so the agent now puts the link aside; and that the next rollout made a host forget its failed patch, which is now stored apart from the turn.
Seven more came from the same tester, whose guests obeyed the power button, where every test had used `virsh destroy`. A halted guest blocked its own drain. A running backup got a movable domain shut down. A start that had waited for a frozen libvirtd went through after the owner had started the domain elsewhere.
A canary's failed install did not count as a failed patch, a wait for a silent host did, `vm destroy` was undone, and a new namesake kept a host closed. The worst outage: a host counted as patched before its domains ran, so a patch that broke their start passed its canary, and took all of them down. It now stays out until they run. And a rollout's policy hid the blocker of a plain drain.
Starting a domain has no handover to fence it, so a libvirtd that freezes within the start call itself can still start it late, as under `virsh start`.

Five of that tester's 22 finds came from these very fixes: a dry run that waited for scans, libvirtd's stale view of autostart, a blocker that came late, one that never went, and an agent's restart that failed a host while its domains started.
Its three random soaks, of 25 such rollouts under reboots and kills, ran no VM twice and rebooted none. The third showed the last of those five. All ran with one controller.
That seed failed once more: an agent died between a start and the return of autostart, and so did the leader. The next leader took the guest for one that had yet to obey, and waited 10 minutes. That a domain has been off is now stored.

**Canaries and installs,** from that tester too. A canary's time ran on while its libvirtd was dead and no check could run; a missed check now starts it anew. A host was skipped while its install ran, which hid the install's failure; the skip now waits. `--skip-patched` passed over a host that had failed its checks.

**`rebalance back` followed a VM by its name and host.** The same checker moved a domain on with `virsh`, and it was left there unnamed; another, made anew under an old name, was sent "back". A move's record now has the domain's UUID.
The fresh tester found that it also passed over the VMs of a host that a new leader had never heard. The registry now names those.

**The address.** One tester would fail a healthy host for its own fault, so up to three are asked, and one success is enough. Hosts of other pools, or with no migration address, may have no route there, and are not asked.
If no host can try, the check passes: otherwise the first canary of an upgrade from 39a7c91 could never return.
