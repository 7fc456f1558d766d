# A13. `virsh suspend` during a move was undone

**Found by** the audit of what the documents admitted. The guest ran on its destination, or on its source after a failure.

**Cause.** libvirt takes any suspend under a migration's job for a way to force it through. Nova's force-complete and `virsh migrate --timeout` rely on that.

**Fix.** The guest stays paused, unless the suspend came through the proxy from the move's own caller, or a cloud runs the domain (`suspension.rs`). The handover's state carries that to the destination, in a place that QEMU and libvirt ignore.
Under QEMU's stream, `query-status` tells a suspend from the stream's own pause.

After a failed move the guest runs for an instant, since only a resume makes libvirt stop blaming the migration.

**Test.** `libvirt/suspend-is-undone.sh` and `suspended-in-precopy.sh`. `suspended-in-the-pause.sh` is expected to fail.

**A trace of a suspend in the pause** was looked for, under libvirt 11.3. It gives no event of libvirt's or QEMU's, and no line in the domain's log. libvirt only writes its status file again, with the same bytes.
But so it does for `qemu-monitor-command`, as the move's own calls and any monitoring are. To go by that file's time would leave guests paused that nobody had suspended.

**Two more instants were closed.** The engine's source looked for a suspend before it took autostart away, synced two directories and added two block nodes. It now looks again just before its own Suspend (`suspended-in-the-pause.sh before`).
And a suspend in the stream's last moment, after the last poll, is in [QEMU's log](bug-rd3-suspend-just-before-a-fault.md).

The simulator of [both sides](one-ledger-one-machine.md) lists what is left, as the cases that it excuses. Beside the pause itself, a suspend is lost if it falls while a move is being begun or undone, or in the steps just before the engine's pause if one of those then fails.
A resume is undone if it falls between the end of a failed move's job and the agent's own suspend.

**A limit.** A suspend in the move's own pause finds the guest paused, so libvirt answers with success and changes nothing.

| option | why not |
| --- | --- |
| Have libvirt refuse it | The job of an outgoing migration allows a suspend. Only a synchronous job would hold it back, and decant's own calls in the pause each need that. |
| See the call, as the proxy does | libvirtd has its own sockets, also on the network. decant would have to stand before all of them on every host, and no `virsh` would work while it was down. |
| Read it from QEMU's log, as under the stream | libvirt sends no `stop` to a guest that it knows to be paused. It knows that from QEMU's `STOP` event, which every way to stop a guest sends, the saving of its devices too. |
| Leave every guest paused that might have been suspended | That is every guest. |
