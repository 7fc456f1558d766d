# After the store was put back, `vm destroy` said that a running VM did not exist

**Found by** [the check of the history](forty-seeds.md), with seed 9403.

**Showed.** A host was removed, added again, and given a VM. The store then went back to when that host was removed. `vm destroy --if-failed` exited with 2, "there is no VM", which a script takes for done.

**Cause.** Boots and resolves waited for `host confirm`, but a destroy took the list of hosts for whole.

**Fix.** Until the hosts are confirmed, a destroy that finds no VM is refused as a boot is, with exit code 3.
`vm list` still lacks the VMs of such a host until it is added again: nothing that is left has its name or its address.

**Test.** `a_destroy_calls_no_vm_absent_until_the_hosts_of_an_old_store_are_confirmed`.
