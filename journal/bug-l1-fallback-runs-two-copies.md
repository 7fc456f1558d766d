# L1. libvirt's own migration ran two copies after one broken connection

**Showed.** The reply to Finish was lost. The destination's libvirt had resumed the guest, and the source's resumed it too. With a block device or a local disk no lock stopped either, and decant said `completed`.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** libvirt resumed either end by itself, and the agents only watched.

**Fix.** The domain arrives paused. The destination's agent records that the guest may run, and then resumes it; without that record it can vouch that the guest never ran, so a failed move needs no operator.
The source raises [the bar](bug-l9-source-runs-after-commit.md) before Perform. A QEMU before 10.0 cannot take the bar, so there the destination holds its copy until the controller has heard that the source's QEMU has ended.
The decisions are two tables without I/O, in `agent/src/domains/fallback/handover`.

A qcow2 file on storage whose locks stay on each host was taken for locked, and so was corrupted as a LUN is (see below). The source now locks a random byte of each such image, and the destination says which locks it does not see. Those files are treated as LUNs.
Looking for the other QEMU's lock when a copy ends was tried first, and failed: an inactive QEMU holds none.
The engine's barred copy repaired such a file under the guest too, at a `virsh resume` while its agent was down, so lazy refcounts are refused there for either engine (`barred-copy-repairs.sh`).

Making the agent the migration's client, as the engine is, would have given one mechanism for every QEMU. But a destination would then pass XML that it cannot vet to its libvirtd, on the word of a host's certificate.

**Cost.** The pause grows by a few calls to the destination's libvirtd, and lasts for as long as the destination's agent is down. A failure after the last page keeps the guest paused until the controller has the destination's word.
Under an old QEMU every pause includes that QEMU's exit and a round trip to the controller, and a lost source needs `vm resolve`. The API has four new routes, and `is_elsewhere` in a resolve.
A source of an earlier release would still run two copies, so the controller and both agents refuse a move unless all three have them.
One more route asks the destination which files' locks reach it, and lazy refcounts are refused on the others.

**Test.** `handover::tests` explores every order of steps and faults, and finds the second copy if the bar is left out. `checks/findings/libvirt/fallback-faults.sh` runs the faults on real hosts.
`fallback-qcow2-on-lun.sh file` and `lazy file`, `fallback-locked-file.sh` and `unproven.sh fallback` are for files and for old peers.

**Second reader.** After a broken connection libvirt opens a qcow2 image on a LUN for writing in both QEMUs, and the one that lost stored its bitmaps as it ended, which left an image that could not be opened, with the bar or without.
That copy is now killed, at the cost of its checkpoints' bitmaps and of an undefine outside the job, and such an image with lazy refcounts, which a refused resume wrote at once, is refused (`fallback-qcow2-on-lun.sh`, whose three cases failed before).
On 1d217ea `lost-reply` ends with both copies running.

**Where the proxy leaves a move to libvirt,** one lost reply ran two copies as well. The source's agent now *escorts* such a move (`fallback/escort.rs`): it raises the bar, and after a failure with the guest sent whole,
it asks the destination. If the guest is there, the source's copy is ended and the call succeeds. If it is promptly found absent, and the destination's agent vouches that it never ran, the source resumes. Otherwise the copy is held.
Under a QEMU before 10.0 the guest arrives paused, and is resumed once the source's QEMU has ended, at the cost that [H3](bug-h3-stale-size-on-fuse.md) gives.
`proxy/lost-finish.py` shows it; its old QEMU is a new one whose version is falsified.

**Second reader, of the escort.** Each of these failed before its mend.

- A domain that was started paused has QEMU's state `prelaunch`, which was taken for a guest that had been sent. A cancelled move left it held (`proxy/escorted.py paused`). One to its own host, which libvirt refuses, found "the destination's" copy,
  and so **ended and undefined the only one** (`itself`). QEMU is now asked whether it completed a migration, and a domain that is active on the destination is always refused, which costs a run or two of `virsh`.
- Absence was prompt if it soon followed the failure, however long the guest had been gone by then (`lost-finish.py late`). A limit of 40 s mended that, until the witness below replaced it.
- With no bar, a source that libvirt had resumed, and that ended while its agent was down, had the destination's **stale copy resumed** (`stale`). That copy now stays paused unless the source is known to have left, and so also after a power cut of the source.
  And a source that a restarted libvirtd had left paused was never resumed, even by `vm resolve` (`restart`).
- Any host could take all 512 of the threads for commands by asking for a domain's state (`asking-host.py`). Such requests, and those about disks with no grant, now wait without one.

The unit tests of the escort, of its disk proof and of an old destination each failed when a line was broken. From the code alone, the escort removed a definition without [L10's lock](bug-l10-definition-lost.md), and logged no held copy; both are mended, with no test. libvirt's own postcopy works under the escort, also with Finish's reply lost (`postcopy` of both scripts).

**Second reader, of those mends.** Within the 40 s, a guest that had run on the destination and was deleted or moved on still had its stale source resumed (`lost-finish.py soon` and `onward`).
And without `--persistent`, every failed Finish froze the guest (`refused` and `refused-direct`). All four failed before.
The destination's agent now follows libvirt's events from before the guest is sent (`fallback/witness.rs`), and vouches for that one migration if its QEMU ended with no resume, pause, save or migration. The source needs that word, and no clock.
The domain's log would not do, since it records no resume. Under load `refused` was held in 11 of 60 runs, with no event for the QEMU's end, so the witness also looks for that end itself.
It costs one more request and run of `virsh` before each move, and a thread and a connection on the destination for up to 10 minutes after a failed one. The API gains two optional fields.
If the destination has no agent, or that or its libvirtd restarts during the move, a failed Finish leaves the source held.
In the plain fallback the destination records that the guest may run before it resumes it, so a deletion is safe there (`fallback-faults.sh deleted`).
But that record knows nothing of a `virsh resume` while the agent is down, and the next agent vouched for a guest that had run and ended (`deleted-unseen`, which failed before). An agent that has never seen the QEMU now says `in-doubt`.
So a destination's power cut between the last page and the resume leaves the source held for an operator.

With no bar, an escort whose proxy had died took a source that it promptly found ended for one that had left. If the agent stood still while libvirt resumed the source and root ended it, the destination's stale copy was resumed
(`lost-finish.py frozen`, which failed before). It now reads the domain's log instead, and `orphan` shows that a guest that has left still runs.

**Second reader, of the log.** The escort also believed `shut off (migrated)`, which does not say by which migration. With no bar and the agent down, libvirt resumed the source, and root sent it to a third host.
The next agent then resumed the first destination's stale copy, and **two ran** (`lost-finish.py elsewhere`, which failed before). The state now counts only where the domain has no log.

**Second reader, of the witness.** Each of these failed before its mend.

- In the plain fallback, an agent that only stood still vouched for a guest that root had resumed and deleted, and the stale source ran (`fallback-faults.sh deleted-frozen`). It now says `in-doubt` if libvirt has announced a resume.
  If its libvirtd was restarted in that time too, it has no such event (`deleted-deaf`), and says `in-doubt` if the domain's log has an end that was no failure.
  That left out a crash: see below.
- The witness took any event that came during its calls for a use of the guest, even the end that it waited for, and the source was held (`lost-finish.py belated`). A connection now keeps its domain's events, so the witness needs only one.
- A destination that had a definition of its own showed `shut off (destroyed)`, and the source was held though the witness could vouch (`defined`). The witness now decides for any domain that is shut off.

The made-up end had no test that fails without it, and now has `unannounced`. In 2,528 resumes, libvirt's event always came before the reply to the first later call. `soon`, `onward`, `frozen` and `deleted-unseen` each fail with their mend taken out.

**Second reader, of those mends.** Each of these failed before its mend.

- A guest that root had resumed unseen, and whose QEMU then crashed, was vouched for (`fallback-faults.sh deleted-crashed`). After a gap in its events, an agent now vouches only if the log says that a restarted libvirtd ended the QEMU,
  as it does one that still waits for Finish. Any other such end holds the source for an operator. From the code alone, a QEMU that has ended, and that libvirt still shows, no longer closes that gap.
  **Still open:** libvirtd logs the same if it cannot reconnect to a running guest (`known_issue_l1_a_guest_that_ran_unseen_…`, which tests only the reading of the log). Doubting that too would hold the source whenever a destination's libvirtd dies before Finish (`lost-finish`).
- With no bar, a source that libvirt had resumed, and that root paused and dumped while its agent was down, looked sent. It was **ended, and the stale copy ran** (`lost-finish.py dumped`).
  With no bar, no source now gives way to a paused copy. It is held, and `vm resolve` ends either one. That also costs an operator where such a source's libvirtd dies between Finish and Confirm, or a paused guest's Finish loses its reply.
- If the proxy or the agent died, the escort gave libvirt one second to begin, and then lowered the bar and gave autostart back. But a call can wait 30 s for the domain's job (`proxy/queued-call.py agent`).
  Until the migration is seen or logged, or its reply comes, the escort now waits 32 s. So a call that died with the proxy fails that much later, and its domain cannot be moved meanwhile (`lost`).
  The cancel that follows a proxy's death also aborted the backup behind which the call waited (`proxy`), and now spares any job that is no migration.

The changes to `lost-finish.py` and to the `deleted` cases keep every assertion. The new cases of both readers each passed five times or more side by side, and so did, once, the lab's tests of the proxy and two short soaks.

**Second reader, of those last mends.** A QEMU that has ended, and that libvirt still shows, now has a test (`fallback-faults.sh deleted-shown`). With that mend taken out, the stale source runs.
An escort that had ended under a domain's earlier name hid the one with no answer yet, so the engine moved that domain (`queued-call.py renamed`). Only one that has not ended now counts.
Only read: an escort that keeps failing, say to give autostart back, bars moves until its cause is mended, and the agent's log names that. The open case needs only one restart of libvirtd, since the events of a closed connection are dropped.

**Second reader, of the renamed domain.** Found no fault. The search takes its two locks in the order that `begin` does, and an escort that has ended always has an answer, so no move is newly barred but the one meant. `queued-call.py renamed` and `deleted-shown` each passed once; neither was run without its mend again.

**Still open.** A caller that is not peer to peer makes the Finish call itself, on a connection that the proxy never sees, and libvirt's client reports that error whatever Confirm then says. So no answer of the proxy's can tell it that the guest has moved (`lost-finish.py answer`).
Both answers were tried, by a relay that replaced Confirm's reply. After a success, and after an error that said so, `virsh` printed Finish's error alone, and exited with 1.
The proxy could only refuse all such callers, or move them to `--p2p` against their word, which needs credentials that the source may not have.

**Second reader, of the files without locks.** The engine's barred copy loaded an image's bitmaps again if it was resumed before the destination had opened it, and stored them under the guest as it ended (`barred-copy-stores-bitmaps.sh`).
A source that has such bitmaps is now killed, as in the fallback and at the same cost. Each move of a domain with a qcow2 disk asks QEMU once more, after the pause. Ending that copy by hand, with `virsh destroy`, would still store them.

**Second reader, of that kill.** Without it, `barred-copy-stores-bitmaps.sh` shows the write. The rest was only read. It comes only where Confirm was about to end the same copy, and the definition is removed afterwards under the same stamp. Nothing was found.

**A TPM's state.** Where libvirt refuses Begin, `end_copy` destroys the old copy, which deleted a transient domain's TPM state on shared storage. [L20](bug-l20-phantom-after-prepare.md) has the fix and the test.

**Still open.** `virsh destroy` of a copy that has reloaded its bitmaps does store them (`barred-copy-stores-bitmaps.sh destroy`). It takes a refused resume, no locks, and a destroy before the agent has killed that copy.
QEMU activates the guest's disks before any node that belongs to no device, so no bar can come first, and the agent has no part in either call. No fix was found.

**A race in asking for the destination's state.** That takes two runs of `virsh`, and a transient domain whose QEMU ended between them gave an error. The escort took that for a destination out of reach, and held a source that could have resumed.
A second list now decides (`l1_a_domain_that_goes_between_two_runs_of_virsh_is_absent`). It was found by reading.

**Since [one way to move](one-way.md),** no call is passed on, so what was left of this in such a call is gone, with its tests.
