# A13. `virsh suspend` during a move was undone

**Found by** the audit of what the documents admitted. The guest ran on its destination, or on its source after a failure.

**Cause.** libvirt takes any suspend under a migration's job for a way to force it through. Nova's force-complete and `virsh migrate --timeout` rely on that.

**Fix.** The guest stays paused, unless the suspend came through the proxy from the move's own caller, or a cloud runs the domain (`suspension.rs`). The handover's state carries that to the destination, in a place that QEMU and libvirt ignore.
Under QEMU's stream, `query-status` tells a suspend from the stream's own pause.

**In a call that is passed on,** libvirt has settled before Prepare that Finish resumes the guest. So the source's agent aborts that migration, pauses the guest again, and has the caller told why. The next call moves it paused.
To have every such guest arrive paused would put two agents into each pause, and cannot be done for a caller that calls Finish itself.

**Still open.** In a call that is passed on, the abort needs a running agent, and can come too late. A suspend in the move's own pause, or in the stream's last moment, leaves no trace of its own. After a failed move the guest runs for an instant, since only a resume makes libvirt stop blaming the migration.

**Test.** `libvirt/suspend-is-undone.sh` and `suspended-in-precopy.sh`. `suspended-in-the-pause.sh` is expected to fail.

**A trace of a suspend in the pause** was looked for, under libvirt 11.3. It gives no event of libvirt's or QEMU's, and no line in the domain's log. libvirt only writes its status file again, with the same bytes.
But so it does for `qemu-monitor-command`, as the move's own calls and any monitoring are. To go by that file's time would leave guests paused that nobody had suspended.
