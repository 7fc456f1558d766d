# RC1. Failed moves left a disk under its own name, and the host started the guest on it

**Found by** an outside test of the whole cluster. A host had kept a definition of a guest that ran elsewhere. A move back failed in Prepare, and left the blank file that it had made. The next move took that file for an operator's,
copied into it under its own name, and was cancelled. `virsh start` then booted the guest on the stale copy, also beside the one that ran.

**Cause.** Three inferences. A new file stayed if any domain named it, and the guest's own definition did. Nothing recorded the file until Prepare had ended, so a kill left it for good. And a blank file that a definition named counted as given, and got no partial name.

**Fix.**
- The ledger lists each new file before it exists (`blanks`). Recovery removes it, unless it is another file by now, holds data, or is another domain's (`storage/copies/blanks.rs`).
- A blank file that the agent could make anew gets a partial name, whoever has defined it.
- QEMU opens a disk by its own name, so a new file has that name during Prepare. A device keeps its name throughout, and so does a file of the proxy's caller. If a definition on the host names such a place, the domain is marked as [a source marks one that has left](one-owner.md),
  until the file is gone or the guest has arrived.

The start blocker could not serve: libvirt's hook refuses Prepare too while it is up. Nor could the file have a partial name in Prepare's XML, since libvirt would keep that name for the guest's life.

**Cost.** One more sync of the ledger before Prepare, and two if the host has a definition. After a failed copy into a device, a definition on that host starts only once a move has completed, or an operator has said so.

**Test.** `libvirt/failed-move-leaves-a-disk.sh`, with `kill`, `hook`, `blank` and `device`, and recovery's model.
