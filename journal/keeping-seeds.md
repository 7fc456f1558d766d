# Keeping seeds

The way back, the seeds on devices and the trust in a bitmap alone have since gone: see [trusting contents](trusting-contents.md).

**Problem.** Nothing of a local disk was ever reused. After a cancel at 90% the whole disk went again, and so it did on the way back, where a logical volume first had to be zeroed by hand. And all of it had to go within the maintenance window.

**Choice.** One kind of thing, a *seed*, for all three cases, and two questions that are answered apart (`storage/kept/rules.rs`): may it be overwritten, and what does it lack? The second always has a safe answer, digests, so every doubt about a bitmap costs only time. The first has none, so every doubt leaves the file alone.

| `decant-lab bench disks`, 2 GiB, 500 writes a second; one run each | bytes sent, of the data |
| --- | --- |
| After a cancel at 90% | 21.5%; 14.2% of 6 GiB. About 0.25 GB beyond the missing tenth goes again at either size, probably what was in flight. |
| The way back | 0.9% |
| A drain that was prepared | 1.0% |

At 16 GiB those are [10.6%, 0.15% and 0.14%](../docs/results.md#local-disks).

## A seed is a partial copy that a register lists

A failed move's file already had a name of decant's own, and was removed by a sweep. Now the sweep passes over what a register lists. So a crash needs no step of its own, a lost register removes the files, and so does 0.3.0 after a rollback.
The register is not in the ledger, since a damaged ledger bars a domain's moves, and nothing here is worth that.

Prepare opens the disk's real path, so a seed has that name for a moment. The register says so first, and the sweep takes the name back. A definition on that host could start a guest on it meanwhile, so no file is lent while there is one.

## When an old disk may be overwritten

The first idea was that the move away had completed. That is not enough: the guest may since have been lost with its host, and restored from a backup that is older than the old disk.
So each destination notes which completed moves have filled which file, and passes that *lineage* on with each offer. An old disk is overwritten only for a disk whose lineage has the move that left it.

That was not enough either (KS2). The lineage belonged to the file, by its inode, so it outlived a restore into that same file or device, and a revert to a snapshot. A test lost its old disk so at the first try.

| to end that | |
| --- | --- |
| Seal the disk as its guest stops, and compare at the next start | It needs a hook at each stop and start, and an agent that was there for both. A revert happens inside the start. A device's seal does not outlast a reboot. |
| Never overwrite: copy the old file locally, and compare that | It needs no proof, but twice the space and a whole local copy without reflinks. A volume has no second place, so it would need the proof all the same. |
| The lineage belongs to one *tenure*: a QEMU's identity, and libvirt's number for the image in it | **Taken.** Both are noted after Prepare, and compared by whoever asks, so no event has to be seen. libvirt has started a new QEMU for every revert since 7.10. The number is new after an unplug or a block copy, and the same after a snapshot and its commit. |

The price: a guest that was shut off and started while it was away sends its whole disk back, where digests had served. Its volume must be zeroed by hand, and `host clean` leaves its old file, and says why.
What anyone writes into a disk while its QEMU holds it still counts as the guest's. No host can tell a restore from inside the guest from its other writes.

It must also be unchanged since the pause, and not only since it was set aside: someone may have resumed the source's copy in between. The pause's stamp is kept in memory, which also rules out a file that a power cut has left without its cached writes.

| to prove a device unchanged | |
| --- | --- |
| A hash of all of it | It reads terabytes on a host that is about to reboot, and again as the guest returns. |
| The kernel's count of written sectors | Exact, but it starts again at a reboot, which is what a drain is for. **Taken,** within one boot. |
| A count of 0, and a sample of the contents | **Taken** after a reboot. It misses a write that was made with no agent there, in an earlier boot or activation, and that is in neither end nor any sampled block. The bitmap is not trusted then. |

## When a bitmap is trusted

The destination names a *version*, if its seal holds. The source trusts its bitmap of that name if the QEMU, the node, the size and libvirt's numbers for the chain are the same, and no block job runs.

- **A shrink is not recorded.** QEMU truncates a bitmap with its disk, so a disk that shrinks and grows again has zeros where the seed has data, and a clean bitmap. A second, disabled bitmap has only the last bits set, which a shrink clears.
  No command sets a bit, so they are merged from a `null-co` node that was written to. Sending the disk's trailing zeros in each pass would also do, but those are 99 GiB of a nearly empty disk.
- **The way back's bitmap is added between Finish and the resume,** by three monitor commands. Anyone can resume the guest from Finish on, so it counts only if the guest is still paused afterwards, and has written nothing.
  We meant to use libvirt's reason for the pause, but Finish sets that to `user`.
- **A pass that fails keeps the earlier version.** It has written only what the disk held at some time since, and each block in which that differs is in the bitmap. Otherwise each reboot of a destination in mid-pass would have both hosts read the disk.
  A failed move does not keep it, since a mirror of the whole disk may zero its target first.
- **A stranger's write during a pass was sealed in,** as the soak found: the pass's own writes hide it from the change time. QEMU's locks would stop only QEMU's tools. So the pass has fanotify name each process that closes the file after opening it for writing,
  and a lease shows one that still has it. inotify names no process, and counting any open would never let a seed be fresh in a pool that libvirt refreshes.
- A qcow2 seed with no seal goes through `qemu-img check`. Two clusters in one place would not show in their digests until the second was written.

## Copies ahead

Each pass is admitted by a dry run's description and checks. A cheaper path for refreshes would have needed its own proof that the destination's base is still the same.
The two agents agree on a pass at the stream port, since under a controller they need not reach each other's API.

A device is not copied ahead. A crash in a pass would leave it with data that nothing proves to be decant's, so that a lost seed would cost a zeroing by hand. A marker in place of its first block would mend that.

A bitmap can be read only through QEMU's one NBD server, which libvirt needs for a pull backup. So the server runs only while it is used, and KS1 is what remains. `files/backup-beside-a-copy-ahead.py` shows it. These were weighed, and none was built:

| to end KS1 | |
| --- | --- |
| Hold libvirt's job while the server runs, so that a tenant's command waits | The only job that a client can hold is a migration's. The tenant and the agent's own scans would see one every few seconds, and a frozen agent would bar every command on the domain. |
| Another kind of export, FUSE or vhost-user | It frees the server for a backup, but shows no bitmap. Any export keeps its disk from being resized or detached. |
| No export at all | It would end the kind. A bitmap could be merged into a scratch qcow2 file, which QEMU stores as it closes that. But the agent would have to read bases and compressed clusters by itself, and would lose its check of what it reads against what QEMU does. |

**Tests.** `disks::seeds` in the lab. Its `planted_…` tests show that each rule's planted bug corrupts a disk, loses an old one, or leaves one under its real name.
A bug that sealed a failed pass as whole did no harm, and was dropped: the bitmap of a new version exists only once its pass has come through.
