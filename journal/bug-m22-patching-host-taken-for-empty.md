# M22. A host that had VMs after its handover was taken for empty

**Showed.** As in [M17](bug-m17-patching-with-vms.md), the store was put back to when a host was `patching`. That was noticed, and the hosts confirmed. The controller then restarted while that host was silent.
Its running VM was `failed`, and could be destroyed and booted again: two copies.

**Found by** a tester of the operator's tools.

**Cause.** A new leader takes a host that is being patched for empty without hearing it, so that a reboot holds nothing up. Nothing in the store said that this one had listed VMs since.

**Fix.** The store now says so, in the same save as those VMs. Such a host is unknown until it answers, as any other is.

**Cost.** An optional field in a host's record, `had_vms_since_handover`, which earlier releases ignore.

**Test.** `m22_a_host_that_had_vms_after_its_handover_is_not_taken_for_empty`; `ops/old-store-second-copy.sh`.

**A tester** of the fix put the store back while that host was cut off, with the other one up, rebooted or cut off too: the VM was never `failed`, and could not be booted again. 150 s of rollouts with a hook and restores held too.
