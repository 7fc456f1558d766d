# L6 (H10). A guest was moved onto another file of its disk's path

**Showed.** A move completed, and the guest read other data: the destination had its own base image, an old copy under a missing mount, or a file that was never shared. Domains and decant's own QEMUs alike.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea; also by the reviewer of the host's side.

**Cause.** Only paths were compared. libvirt's XML for a migration also leaves out the backing files that it found in headers, so vetting never saw those.

**Fix.** A move has a new first step: the source marks every image that its QEMU has open, and the destination must find the marks ([docs/disks.md](../docs/disks.md)). A marker beside the file is the proof, since `st_dev` differs between NFS clients, a copy can have its original's inode number, and many mounts share no locks. A domain with an image outside the shared storage is unmovable by either engine, in the dry run and the doctor too. The proxy fails such a call, and does not leave it to libvirt.

Where the source can make no marker and its lock does not show, the inode's number and birth time used to decide, and a replica of the server passed. Nothing tells the two apart there, so that is refused unless the operator lists the directory in `vouched_directories`.

With an earlier release there was no proof at all. Now a domain does not move then: the planner, the controller and each new agent refuse it. decant's own QEMUs must still move between releases, so a new destination looks for the locks of the source's QEMU, and a new controller has an old destination look for the marker, through that one's check of a VM's kernel.

**Cost.** Three more calls and a few milliseconds before a move of a VM with disks. Three new routes, and `verifies_disks` in the report. Domains move only once both hosts and the controllers are upgraded. So do decant's own QEMUs on a LUN or without shared locks, unless a new destination vouches for the storage. Domains with files in no listed directory, or on a device with no world-wide name, no longer move. A local base image or ISO is read whole on both hosts at each attempt, for up to 90 s on each.

**Test.** `libvirt/other-disk.sh backing` and `unmounted`, and `proxy/other-disk.py`, in `checks/findings`; `libvirt/unproven.sh engine` and `host/l6-old-peer.sh`; `vmm/tests/qemu/disks.rs`; `no_domain_moves_to_or_from_an_earlier_release`; the unit tests of `vmm/src/libvirt/disks.rs` and `vmm/src/disks/device.rs`. Real NFS and SANs were not at hand: two FUSE mounts stand for two clients.

**Where the proxy leaves a move to libvirt** there was no proof. The proxy now asks its agent first, and fails the call unless the destination proves each image that libvirt will not copy
([docs/openstack.md](../docs/errors.md#calls-that-the-proxy-refuses)). The engine's move through the proxy fails if the destination is of a release that would ignore the proof.
That costs two runs of `virsh` before the move, four new routes, and such moves now need the source's agent, and the destination's unless every disk is on the network.
`proxy/other-disk.py libvirt` and `proxy/uncopied-disks.py` show it. `proxy/declined-job.py` had a destination with no agent, and now has one that refuses the engine.

**Two old parties.** One of decant's own QEMUs got no proof on its way to an old destination, from an old source or by an old controller. An old source makes no marker, an old controller asks for none, and an old destination looks at no lock.
The third party now refuses such a move if the VM has a disk: a controller in its plans and orders, and a source in the handshake, whose new key `checks_disks` an old destination lacks.
The cost is that such VMs wait until one more party is upgraded, in place. `host/l6-old-peer.sh OLD a b` and `b c` failed before. In those two cases the script now upgrades the destination before it asks that a shared disk move.

**A foreign writer.** From an old source, any program's lock on the destination's own file passed for the source's, if it was gone by the handover (`host/l6-neighbours-lock.sh OLD foreign`, which failed before).
The destination now looks through its processes' descriptors, and takes no lock for proof if one that is not that VM's QEMU has it.

**Still open.** If all three are old, no code of this release runs, so no fix is possible (`l6-old-peer.sh OLD a b c`).
With an old source or controller, a third host's lock on the destination's file still passes (`l6-neighbours-lock.sh OLD remote`). A lock does not say whose it is, so only refusing every move from an old host would close that.

**A mount that changes after the proof.** For decant's own QEMUs, the destination now holds the proven files open, and fails the move unless the QEMU that it launches has those very files. That QEMU is given descriptors, and opens no path later.
It costs a few `stat` calls, and a mount stays busy for up to 300 s if the controller goes away between the two steps.
`host/l6-mount-changes.sh` failed before, and `l6_a_mount_that_changes_between_the_proof_and_the_launch_is_noticed` tests the comparison.

**The same for a domain** (`libvirt/mount-changes.sh`). The engine had a like comparison for the time of libvirt's Prepare, and a mount from the `prepare` hook was refused. But libvirt sets `auto-read-only`, so a waiting QEMU has its disks open only for reading,
and opens their paths again as it takes them over. With a file mounted just before the pause, the move completed onto that file. So no comparison before the pause can close this.
The destination now holds a domain's proven files too, until the move ends. Just before it resumes the guest, it checks which files QEMU has open, and will open (see below). The engine does so after Prepare as well.
libvirt 11.3 has QEMU 10 take its disks over in Finish, though the guest stays paused, so the check comes after QEMU's last open: a mount just before the resume does no harm (`mount-changes.sh resume`).
The engine then kills its QEMU, which has never run, and the source resumes; the reason is in the destination's log. In the fallback libvirt has ended the source's copy by then, so the guest stays paused, and the move's `resume_error` says why.
QEMU may have opened the wrong image for writing by then, but the guest has not touched it.
That costs a helper process during the move, and in the pause the start of another and a few `stat` calls for each image. A mount stays busy for up to 300 s if the controller goes away after the proof.
`mount-changes.sh` failed before with no argument, and with `prepare`, `finish` and `fallback`.

**Still open for a domain.** A restarted agent holds no files, and checks nothing (`mount-changes.sh restarted`).
And where QEMU takes its disks over only as it resumes, one call to libvirt lies between the check and the open: by reading, under an older libvirt or QEMU, or in the fallback if an image has grown.

**A tester** of the fix found that it freezes a healthy guest in the fallback, where the source's copy is gone by then (`libvirt/healthy-but-held.sh`): if its ISO is `replaced` or `removed` in precopy or `ejected` just before, or a `hook` points its disk at another mount of the same storage. All four moved before the fix; the engine gives the guest back if its ISO is replaced.
After the advised `managedsave`, the move reads `lost` though the guest runs, and its autostart is gone; a transient domain cannot be saved so at all. Storage that stalls just after Finish now adds its stall to the pause (5 s of 5; one of 20 s failed the move). Otherwise the pause was as long as before, and a lack of descriptors did no harm.
`mount-changes.sh` is as strict as it was, but `restarted` failed its set-up if the move was slow, since the controller cancelled it. The controller is now frozen meanwhile.

**Second reader, of that change to the script.** It is as strict. It touches only the set-up of `restarted`, the controller is thawed before anything is judged, and every assertion is unchanged. That case still fails for its stated reason.

**The healthy guests.** The check wanted every proven path to lead to its file, and QEMU to have each open. It now takes only the paths that the domain's live XML still names. QEMU must have those files open, and a path matters only if the guest writes to it: it must lead to its file until QEMU has opened that for writing, and never to another of the domain's images.
In the fallback a check that cannot be made is logged, and holds no guest that was not held already; the engine still refuses. That costs a call to libvirt in the pause, and three for each pool volume.
The advice to save a held guest is gone, since that works only for a persistent domain, loses its autostart, and makes the move read `lost`. So a guest that is rightly held has no clean way out.
Nor can the check tell the same storage from a copy, if it was mounted anew under another device number during the move.
The fallback does not refuse in precopy: its destination could only kill QEMU, which loses the guest if Finish has just passed, and a mount after that look would still need this check.
`healthy-but-held.sh` failed before with `replaced`, `removed`, `hook`, `ejected` and `replaced engine`. It now wants the guest on b, and changes the ISO at a fixed step. `l6_only_another_file_…` tests the rule.
**Given up:** a `migrate` hook that points a disk at another file is followed again (`mount-changes.sh hook`), since nothing tells that from another mount of the same storage without a second proof.

**A tester** of the fix moved domains with a relative backing file, a linked disk, one ISO in two drives and an open tray by both engines, and none was held. The engine still refuses a hook's other file. `healthy-but-held.sh` is stricter than it was, and its listed cases passed 4 times each under load.
But if a block copy pivots just before Perform, to a path at which the destination has another file, libvirt's own migration now moves the guest onto that, where the first check held it (`libvirt/pivoted-after-proof.sh`, 3 of 3 runs).

**The pivot.** **Found by** that tester. The source compared its disks before Perform, and libvirt's job, which bars changes, opens only within that call. The destination skips a proven path that the XML no longer names.
The source now reads the XML once more when it first sees the job, and aborts if a disk reads or writes an image that it did not. An eject and a mirror add none. A query that fails is asked again at the next look, and fails no move.
That costs two queries for the XML, which wait for no job, and none in the pause. `pivoted-after-proof.sh slow` failed before, and `l6_a_pivot_…` tests the rule.
**Still open:** a precopy can end before that look (`pivoted-after-proof.sh outrun`). The source cannot hold libvirt's migration for it without delaying every move, and the destination cannot tell the new path from a hook's.
An agent that restarts has forgotten the disks. Nothing looks at a move that the proxy leaves to libvirt while its call is open, so that is not compared again.

**A tester** of the fix moved a domain with a copied disk, a relative backing file and an empty drive there and back, also with an eject or a block pull just before Perform, and no move was aborted.
`pivoted-after-proof.sh` is as strict as it was, and `slow` and `outrun` gave the same verdict 8 times each under load.

**Dry runs** planned from reports alone, and so promised a move to a host that lacked the mount (`libvirt/promised-in-vain.sh storage`). The controller now has both hosts of each planned move go through the proof, with nothing made or claimed,
and plans again without what they refuse (`controller/rehearsal.rs`). The doctor makes that dry run for each host. Where a host is old or slow, the answer says that it is not known.
That costs two routes, three requests for each planned move, a marker for a moment, and up to 60 s. A rollout's second move of a VM is proven from the host that has it now.
`libvirt/dry-run-asks.sh storage` and `l6_a_dry_run_says_that_it_does_not_know_…` show it.

**Second reader.** A domain with an identical base image or ISO on each host could not move at all, though that is safe. Those are now compared by SHA-256 (`libvirt/local-base-image.sh`). `other-disk.sh` passed whatever kept the guest at home, and now checks the reason.

**Third reader.** `other-disk.sh` is stricter than it was, and `proxy/other-disk.py` is the same without its new argument.

**Second reader, of the old peers.** From an old source, the lock of another VM on the destination's own file passed for the source's, and the guest moved onto that file (`host/l6-neighbours-lock.sh`).
A writer's lock now counts only if none of the destination's VMs names that path, and a reader's only on a mount that a written disk has proven. So a read-only disk on a mount of its own needs the source upgraded, or vouching.
The probe for markers holds against 1d217ea too, and `upgrade-soak.sh` passes from both old releases. A domain with its base image and ISO on a read-only mount that shares locks moves by both engines.

**Second reader, of the neighbour's lock.** Both cases of `l6-neighbours-lock.sh` fail with that mend taken out. The rest was only read: it compares paths, so it does not know a neighbour that names the file by a link.

**Second reader, of the dry runs.** Each left a move's [claims](../crates/vmm/src/disks/handover.rs) on every written disk: two exclusive locks and a process, for as long as the guest stayed. The doctor did that to the whole fleet.
A dry run now only tests the locks, and `dry-run-asks.sh` looks for claims. 28 moves by both engines completed beside three loops of dry runs, and an old destination gave a doubt.
Only read: hung storage, large fleets, and that only an operator may ask. A VM that leaves just as its source is asked may be listed as refused.

**Second reader.** `host/upgrade-soak.sh` passed with `ROLLBACK=1` from c4d8218 and from 1d217ea, two rounds each. No earlier release refuses an unknown key in a format, and neither of those two is sent a fallback's offer.

**Second reader, of the held files.** Once the destination had given up waiting and closed the files, after 300 s, it still took their proof, and checked nothing. It now looks by itself then, as for an old controller (`l6-mount-changes.sh unheld`, which failed before).
Four VMs moved at once, four times, with backing chains, links, shared read-only images, overlayfs and a bind mount of an unlinked file. None was refused, and no helper, descriptor or marker stayed. An agent that was killed between proof and launch took the VM.
L6's cases and three short upgrade soaks passed. Block devices and NFS were only read.

**Second reader, of that mend.** It was only read, and no fault was found.

**A tester, of the held files,** who played the controller. After 310 s, or a restart of the agent, the same file was taken and a copy mounted in its place was refused.
But the destination then went by locks alone, though every party was new: after a restart it took a copy that a third host seemed to write (`host/l6-proof-forgotten.sh`).
It now lists the attempts that it has proven in `state_dir/proven`, and refuses one of those whose files it does not hold. That costs a small write for each move, and no change to the API.
The list has the last 256 and does not outlive a reboot, so the gap remains if a controller stands still between its two calls for that long.

**A tester** of the fix for forgotten proofs ran `host/l6-proof-forgotten.sh` with no restart, with a late one, and on two crowded cores. The copy was refused each time.

**A call that is passed on** goes through [the one admission](refusals-are-final.md), and the destination ends a waiting QEMU whose files or paths have changed (`proxy/admission.py mount`). That missed a mount between its last look and Finish, and any while the agent was down. No look from outside can close that:

| option | verdict |
| --- | --- |
| Have the guest arrive paused, and check after Finish | libvirt has ended the source's copy by then, and without `--p2p` the caller chooses Finish's flags. |
| A watcher that outlives the agent, woken by `mountinfo` | It still races with Finish. |
| A private mount over the path, in QEMU's namespace | Its descriptors would be on a detached mount afterwards, which AppArmor denies. Not built. |
| Make the mounts of QEMU's namespace private | Tried, for a QEMU without the library. The guest kept its disk, but for the rest of its life `virsh attach-disk` failed for any storage that was mounted later. With `namespaces = []` it did nothing. |
| **QEMU opens its own descriptor again** | Taken. The proxy adds decant's library to the destination's XML, or [libvirt's hook does](bugs-of-deleted-code.md#admission). Until the guest runs, that reopens a displaced image by `/proc/self/fd`, and refuses a first open of any other file than the agent has listed (`preload/images.c`). |

It costs such a domain the `LD_PRELOAD` in its live XML that the engine's have too. It needs this release on both hosts, and under SELinux decant's module; otherwise the agent's looks remain. `admission.py late` failed before, and `libvirt/mounted-over-unhooked.sh` is expected to fail.

**Since [one way to move](one-way.md),** no call is passed on, so what was left of this in such a call is gone, with its tests.
