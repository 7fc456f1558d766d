# DR12. `virsh create` ran a second copy on a host without decant's hook

**Found by** an outside review of the design.

**Showed.** The source lost power before Confirm. `virsh create` then ran the guest on its old disk.

**Cause.** Only the hook bars `virsh create`, and nothing asked for the hook.

**Fix.** A host whose hook is missing, or is an earlier release's, gives up no guest. The dry run and `decant doctor` say so.

**Cost.** A host that was installed without the package must install the hook before it can be drained.

**Test.** `owner/no-hook.sh`.
