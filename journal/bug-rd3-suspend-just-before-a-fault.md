# RD3. A suspend just before a fault of the source was undone

**Found by** the tester who checked a record of requests against the promises.

**Showed.** `virsh suspend` succeeded in the precopy of QEMU's stream. The source's agent or libvirtd died within 0.15 s, and the guest then ran on its source.

**Cause.** The agent learns of such a suspend only at its next poll ([A13](bug-a13-suspend-undone.md)). libvirt blames the pause on the migration, and resumes the guest when that fails.

**Fix.** QEMU's own stream needs no `stop`, so a `stop` during it is a suspend's. Before Perform the source turns on QEMU's trace points for `stop`, `cont` and the stream's state.
Their lines go to the domain's log by virtlogd, which outlives the agent and libvirtd. Whoever undoes the move reads them, be it the agent, its guard or the next agent, and suspends the guest again (`suspension.rs`).
It turns them off before any suspend of its own. The guest may run from the stream's failure until then.

This was first called a limit: "only whoever answers the call could note it first, and that is libvirtd". But libvirtd answers by asking QEMU, and QEMU can take the note.

| tried | result |
| --- | --- |
| Ask QEMU, before resuming it without libvirtd, whether it is `paused` with its stream `active`. | The guest still ran, in 4 runs of 4. The stream has been cut by then. |
| One pattern for the trace points, `qmp_enter_????` | QEMU takes a name for a pattern only if it has a `*`. |
| Take libvirt's `migrate_cancel` for the stream's failure | It sends none for a stream that has failed by itself. The failure is needed to tell libvirt's `cont` from an owner's. |
| **`qmp_enter_stop`, `qmp_enter_cont` and `migrate_set_state`** | The guest ends paused after either death. |

A QEMU that was built without the trace backend `log` writes nothing, and still has only the agent's poll. That is now part of [A13](bug-a13-suspend-undone.md).

**Test.** `proxy/suspend-before-a-fault.py libvirtd` and `agent`.
