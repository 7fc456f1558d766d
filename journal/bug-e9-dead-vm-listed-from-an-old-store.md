# E9. After the store was put back, a dead VM was listed as `running`

**Showed.** In [the independent check](independent-check.md), profile `disks`, seed 8115: for half a second, with the note that its host did not answer.

**Found by** the list of promises at 1d217ea, as an exception that the documents admitted; then shown by [the independent check](independent-check.md).

**Cause.** A new leader shows the registry's entry for a VM whose host it has not heard, as that host's last word. An old store's entry is not the last word. And agents were not told of saves that changed only the registry, so the loss of those could go unnoticed.

**Fix.** Once a store is found to be old, the VMs of each host that has not been heard since are `unknown`, whoever leads, and the reason names every such host. Agents are told of the registry's saves too.

**Cost.** A new field in a host's record. Three more requests to agents for such a save, which waits for the first answer.

**Test.** `fleet/src/state/status_tests.rs`: `a_vm_that_only_an_old_store_tells_of_is_unknown_…`.

**Second reader.** Read it, and saw its test fail without the fix. Found nothing new.
