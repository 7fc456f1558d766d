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

**A QEMU without the trace backend `log`** writes no line. The survey tells one by the monitor's `help log`, which lists `trace:PATTERN` only with that backend, in QEMU 7.2, 10.0 and 11.1 alike.

| option | |
| --- | --- |
| Send a `migrate_cancel` as the job begins, and wait for its line | It would also find a log that goes elsewhere. But a dry run could not say so, and each move would wait for virtlogd. |
| A uprobe on QEMU's handler | It needs the symbol, and a privilege that the agent otherwise lacks. Not run. |
| Refuse the domain | Its host could not be drained, though nothing is wrong with the move itself. |
| **QEMU's stream carries it** | Perform heeds the flag. |

That costs the engine on any build that has only the backend `dtrace`. So `allow_unseen_aborts` gives it back to an operator who cancels through decant.

**Tests.** `checks/findings/events/abort.sh`, and `unseen-abort.sh`, in which a relay hides those words. No QEMU that really lacks the backend was run.
