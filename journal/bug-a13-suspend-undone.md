# A13. `virsh suspend` during a move was undone

**Found by** the audit of what the documents admitted. The guest ran on its destination, or on its source after a failure.

**Cause.** libvirt takes any suspend under a migration's job for a way to force it through. Nova's force-complete and `virsh migrate --timeout` rely on that.

**Fix.** The guest stays paused, unless the suspend came through the proxy from the move's own caller, or a cloud runs the domain (`suspension.rs`). The handover's state carries that to the destination, in a place that QEMU and libvirt ignore.
Under QEMU's stream, `query-status` tells a suspend from the stream's own pause.

**Still open.** In a call that is passed on, libvirt itself resumes the guest. A suspend in the move's own pause, or in the stream's last moment, leaves no trace. After a failed move the guest runs for an instant, since only a resume makes libvirt stop blaming the migration.

**Test.** `libvirt/suspend-is-undone.sh` and `suspended-in-precopy.sh`. With `passed-on` the first is expected to fail.
