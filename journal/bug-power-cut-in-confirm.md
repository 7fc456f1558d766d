# A source that lost power in Confirm started on its stale disk

**Found by** [the soak of a domain's files](files-soak.md), under the proxy.

**Cause.** The source left the old disks to its caller, and forgot them, before it had removed the definition.

**Fix.** It notes that only in `/run`, and forgets them once its QEMU has ended and the definitions are synced.

**Test.** `libvirt/power-cut-in-confirm.sh`.
