# M17. A host that ran VMs was shown as `patching`

**Showed.** A rollout with no hook, whose operator reboots what is `patching`. The store was copied while a host was at that stage, and put back after it had returned and been given VMs. It was `patching` again, until its timeout.

**Found by** a tester of the operator's tools.

**Cause.** The stage came from the stored record alone. The check for an old store judged only empty hosts.

**Fix.** A host that was handed over is shown as `waiting`, with a reason that says not to reboot it, while it lists a live VM, or has not answered since the store was found to be old.
That covers a domain that started while its agent was down too. The record is unchanged, so the host stays closed, gets no second hook, and fails at its timeout.

**Cost.** Such a rollout can be `blocked`.

**Test.** `m17_a_host_that_may_have_vms_is_not_shown_as_patching`; `ops/old-store-says-patching.sh`.

**A tester** of the fix rebooted whatever was `patching` through 44 handovers with restarts of the controller, and 43 with 7 restores too: none met a guest, and no host was doubted without a restore. While no agent at all answers, nothing shows that the store is old, and such a host is still `patching`.
