# Bugs of code that is gone

[One way to move](one-way.md) deleted the calls that the proxy passed on to libvirt. [One release back](one-release-back.md) deleted what served 0.1.0 and 0.2.0, and the stream that went round the agents. Copies to network images are [refused](bug-gu13-copy-over-data.md).
This file keeps what their bugs taught: the causes, the fixes that failed, and the numbers. Where `checks/findings` still lists one of these IDs, its script now aims the same fault at decant's own move, or checks the refusal.

## The lessons

1. **A second path gets none of the first one's fixes.** Disks' owners, the start blocker, admission and synced definitions were each mended in decant's own move, and then found broken again in the calls that were passed on.
2. **Without a turn in the pause, an agent can only guess afterwards.** Each guess from polls or stamps left a narrower case, and three fixes caused the next bug: L6's caused IM1, RC4's caused SO5, and TO5's caused CA5.
3. **Absence proves nothing.** A rebooted host has no domain, an old peer sends no refusal, and an agent with no record has an empty list. Each passed for evidence once (RC2, UP6, CT3).
4. **Never act on XML that was read outside libvirt's job** (IM1), or before libvirt has completed it (GU8).
5. **No later release can mend what an older one does** (H12, K23, X18). Refuse that release.

## Calls that were passed on

A *passage* was the source agent's record of such a call.

### What the agent could not know

- **TO5. The controller did not see its own drain's move.** The drain exited with 3 in a healthy move, and `rebalance back` did nothing and exited with 0. Nova's calls then went by QEMU's stream under decant's handover, as they still do. The cost is that a domain which the engine declines has no postcopy under Nova. The destination's capacity does not count for such a move, since the cloud has placed the guest.
  We had feared that the controller would misjudge a listed move that raises no epoch, but it takes one host's word as hearsay. Listing a passage from its start was built, and gave two new wrong answers: a move stayed `active` after its source had lost power, and `migration cancel` denied that it existed.
- **CA5. A guest that had run on its destination was reported as `stayed` or `lost`.** Booting the domain on its source was taken for proof that it had never left. Those outcomes need evidence from the destination.
- **SO3, RC2. A source started its guest on a stale disk after a power cut.** It noted that the guest might run elsewhere only when a poll said so, and an open job hides that Finish has resumed the guest. The start blocker had to go up before libvirtd had the call. [The soak of files](files-soak.md) found it.
- **RD5. A suspend between a caller's Begin and its Perform was undone.** The agent first heard of the call at Perform, and libvirt goes by the guest's state at Begin.
- **RD7. A guest was held because its destination's libvirtd had died in precopy.** The two QEMUs went on, and that agent had missed events. It then ended a QEMU that awaited Finish as soon as its libvirtd exited.
- **RQ4, LT8. Root kept a shared disk.** libvirt gives it to root when a libvirtd restarts in Confirm, or when the guest is destroyed on the destination. Only decant's own moves had recorded the owners.

### Definitions

- **RC4. A power cut a second after the call left the domain defined nowhere.** libvirt does not sync the rename by which it defines a domain, and Confirm removes the source's at once. Syncing at libvirt's event only races Confirm, so the agent took over `--undefinesource`.
- **T10, SO5. The source kept its definition after a copy of disks,** and could boot a second copy on stale or blank images. libvirt writes a definition again, unchanged, when a mirror ends, so its stamp passed for an operator's edit. The soak showed SO5 in six of eight seeds. The fix compared a hash of the text.
  Following the stamp while the job is open was rejected, since libvirt writes in the pause, and a slow agent would miss that. So was locking the definition for the whole call: libvirt could then not save a later block job's result, and would say nothing.

### Admission

- **GU8, GU12. The proxy had libvirt make a move that the destination had refused.** That overwrote another domain's UEFI variables, and let an old managed save image be restored. The passage had a second set of checks. Since then [a refusal is final](refusals-are-final.md).
- **IM1. A guest moved onto its snapshot's base.** The proxy gave the call a `destination_xml` that it had read outside libvirt's job, and libvirt's check of that XML ignores the disks' sources. Comparing the XML again once the job is open would race with a short precopy.
- **CT5, RD2. A failed call's proof of its disks judged the next move,** for up to 10 minutes. The proof outlived its agent on purpose, and only that agent removed it.
- **X18. After an upgrade the old proxy ran on unseen, and moved a guest onto another disk.** The package cannot restart the proxy: Nova would record the wrong host for an open move ([X6](bug-x6-restart-gives-wrong-host.md)). So `decant doctor` fails if the process behind `proxy_socket` runs another program than its own, and the agent refuses what an old proxy would pass on. Both still hold.

### libvirt's own postcopy

These five had one cause, and [ended together](no-postcopy-when-passed-on.md).

- **RD1.** libvirt ends the source's QEMU after a postcopy even if Finish has failed, and the next libvirtd ends a QEMU that has had no Finish. The guest ran nowhere, though no host was lost.
- **RQ6.** A libvirtd that died just at the switch dropped the job, and QEMU stayed in `finish-migrate`. Once resumed, QEMU 10.0 and 11.1 kept the paused migration, so each later move failed until the domain was restarted.
- **RQ7, LA1.** libvirt fails the call when the destination's libvirtd restarts, and leaves the QEMUs to finish. Waiting while QEMU sent pages, and 5 s more, still failed a call whose guest had moved, in 2 runs of 2 with libvirtd back 8 s after the end.
- **RQ8.** After a host's loss the guest stayed `running (post-copy failed)` for good. Ending it when QEMU said `postcopy-paused` failed in 6 runs of 6: Finish still had the domain, so the question timed out after 30 s. libvirt shows that same state for a postcopy that goes on.

### Hangs in libvirt and QEMU

These can strike any migration by libvirt.

- **CA3. A guest stood for 940 s when its destination lost power in the pause.** QEMU waits in its write until TCP gives up, and answers no monitor command meanwhile. `TCP_USER_TIMEOUT` of 30 s on its migration's sockets had the guest run after 31 s. Storage servers' sockets had to be spared. Reading `TCP_INFO` does not work, since an idle connection has an old acknowledgement too.
- **SO4, SO6. libvirt 11.3 loses a wake-up when two disks' copies end together.** It drops the domain's lock while it dismisses one copy, and looks at the earlier disks again only if that copy had succeeded. Three of seven cancelled calls hung so, and one whose destination's QEMU died was still paused after 150 s (seed 585327, move 62). A second abort ends the job at once, so the agent repeated it every 2 s.
- **RD6. A restarted libvirtd killed a guest whose suspend waited for a disk's copy.** QEMU gives a late reply to whoever has its monitor. libvirt takes the first reply for its own, logs "unexpected type returned by QEMU command 'query-migrate-capabilities'", and kills QEMU. The agent must take the monitor first.

## The stream that went round the agents

- **K39. libvirt's own migration sent memory in the clear,** since decant never asked libvirt for TLS. The first fix needed a second set of certificates, or `fallback_plaintext`. decant's own were not used, because libvirt would hand the host's key to every QEMU. [The relay](relay.md) ended both.

`fallback_migrate_uri` also kept [CA4](bug-ca4-long-pause-of-a-stream.md) open.

## Copies to network images

[The rule](network-copies.md) was to copy only into a blank image. Each fix left a narrower case, until [GU13](bug-gu13-copy-over-data.md) showed that two hosts cannot tell whether a third uses that image.

- **ST1, ST14.** The plan took every disk whose target was on the network for a shared one. So it skipped a copy, and the guest ran on a blank disk. Or it refused a sound copy of a disk that its own host served.
- **HA7.** A copy to another slice of one export was skipped, since only the name and the server were compared. A disk that is not copied must still keep its slice.
- **HA2.** A blank export could be another domain's, or be named for two disks.
- **UP6.** The source took a 0.2.0 destination's silence for its word that the image was blank, and overwrote data.

## What served 0.1.0 and 0.2.0

- **K23. With a peer of the first release, a move could lose or hang its VM.** That source's pings passed for progress, so the destination asked for one missing page a second instead. The old agent had no failover, and no new agent could make up for that. Forbidding postcopy did not work either: in an upgrade the old agent is the source, and decides by itself.
  A stricter simulator then found a source in doubt that sent the same frames in each session (seed 950583965). Those still count only once. A million runs found three moves on a slow link in which every replacement stream was closed in mid-frame, by a timeout of 0.3 s that no late acknowledgement could lengthen. It was raised to 3 s. The next million found one more (seed 1300343203), whose fix cost up to 2.7 s a session.
- **H12. After a rollback to the first release, a host could not be drained.** The old agent looked for QEMU's saved state outside the new sandbox. A link through `/proc/PID/root` served one attempt, since that agent deleted it. A bind mount would have let QEMU fill `state_dir`. That release also refused unknown keys among a VM's goals, which is why `api/src/stored.rs` keeps `--max-brownout` and `--max-throttle` beside them.
- **H7. After the upgrade, a VM with a backing file could never move,** since the first release's settings listed no chain. The source asked QEMU for it, but only a QEMU that ran as root: one in a sandbox could name another VM's disk.
- **CL11. The command of 0.1.0 could not read a rollout with a new option,** because `/v1` passed on keys that its clients refuse. `/v1` is now refused as invalid. `not-found` would have told a script that its VM was absent.
- **CT3, MX4. A domain that a drain had shut down stayed off after an upgrade and a restore of the store.** An agent with no record reported an empty list, where it should report none.
- **CT6. An upgraded source did not fall back to QEMU's stream for an old destination,** whose errors had no kind. The fix matched three of its messages by their text.
- **LT4. A dry run promised a move that an old destination refused only after Prepare.**
- **MX5. A waiting command gave the wrong exit code if 0.2.0 took the lead,** since that leader dropped what it did not know from the store. No older controller now leads after a newer one.
- **MX6. A host that was upgraded in mid-patch was open to starts,** since 0.2.0 kept no record of the drain. The controller now has a host locked whenever its patch may go on.
