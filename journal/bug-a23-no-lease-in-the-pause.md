# A23. Nobody holds a guest's lease in the pause

**Found by** the audit of what the documents admitted. If a third host takes the lease then, the guest runs nowhere until it is free.

**Cause.** libvirt gives a lease up at Suspend, and takes it at Resume.

**Not changed.** A lease is an exclusive lock, which neither virtlockd nor sanlock can hand to another host. Holding it until the commit would only shorten the gap. And whoever takes it has started the domain, so to resume regardless would run two copies.

**Test.** `a_guest_whose_lease_is_taken_in_the_pause_runs_on_neither_host_until_that_is_free`.
