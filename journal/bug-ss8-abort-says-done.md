# SS8: `virsh domjobabort` succeeded, and the guest moved

**Cause.** libvirt sets a flag that only Perform reads, and sends QEMU `migrate_cancel`. The engine calls no Perform, and that QEMU has nothing to cancel. No call shows the flag.

| option | |
| --- | --- |
| Keep a migration of QEMU's own in its set-up, and watch it be cancelled | It bars the anchor and a guest's unplugging, and has QEMU end a migration that never connected. A bug there kills the guest. Not run. |
| Call Perform as a probe | A Perform that fails ends the job. |
| **Have QEMU trace `migrate_cancel`** | One line in the domain's log, and no change to QEMU's state. |

The job's watch reads that log. QEMU also cancels as it exits, so a line counts only if QEMU answers afterwards. libvirt cancels at any failure of Perform, so none is read during that; Perform heeds the flag itself.
The engine takes the abort for a cancel, and asks once more just before the commit.

**A limit.** libvirt cannot be made to refuse an abort that comes too late. It accepts one for any outgoing migration's job that is not in QEMU's own postcopy, and does not look at QEMU's answer.
The job must stay open until Confirm, since it keeps the old copy from being resumed. The proxy does refuse, and so does `decant migration cancel`.

**Still open.** A QEMU that was built without the trace backend `log` writes no line, and the engine's move then goes on as before. Debian's has it.

**Test.** `checks/findings/events/abort.sh`.
