# ST10. The proxy left internal snapshots behind

**Found by** the tester of the storage connectors.

**Showed.** `--copy-storage-all` succeeded, and only the source's file had the snapshot. A cloud deletes that.

**Cause.** Only the moves that decant orders looked for snapshots.

**Fix.** A caller's move is refused too.

**Test.** `libvirt/snapshots-by-proxy.sh`.
