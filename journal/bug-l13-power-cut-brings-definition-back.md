# L13. A power cut after `drained` brought back the source's definition

**Showed.** The source lost power as soon as it was drained. At its boot the definition and its autostart link were back, and a second copy started.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** Neither decant nor libvirt synced the directories from which they were removed.

**Fix.** `vmm/src/libvirt/definition.rs` syncs after each change. The link goes just before the pause, and not before precopy: a source that lost power in precopy would otherwise come back without its autostart. The destination syncs its definition before it says that the guest runs.

**Cost.** One `fsync` before Suspend, for a domain with autostart, and two after Resume. The guest runs during them, but they count in the reported downtime.

**Test.** `checks/findings/libvirt/power-cut-after-drained.sh`.

**Second reader.** `virsh autostart --once` has a link of its own, which stayed through the handover, by the engine and by the fallback. Both now put it aside, and back if the VM stays (`autostart-once.sh`).
