# A23. Nobody holds a guest's lease in the pause

**Found by** the audit of what the documents admitted. If a third host takes the lease then, the guest runs nowhere until it is free.

**Cause.** libvirt gives a lease up at Suspend, and takes it at Resume.

**Not changed.** A lease is an exclusive lock, which neither virtlockd nor sanlock can hand to another host. Holding it until the commit would only shorten the gap. And whoever takes it has started the domain, so to resume regardless would run two copies.

**Three ways to close the gap** were run by hand, on two hosts with libvirt 11.3 and virtlockd:

| way | result |
| --- | --- |
| Pause by QEMU's `stop`, so that the source keeps the lease | libvirt gave it up at the event. |
| Have the destination take it first | A QEMU that starts paused takes none, and its resume was refused. |
| Have a third process hold it through the pause | Both hosts' resumes were refused. After QEMU's own `cont` the guest ran with no lease, and the other host then resumed a second copy. |

**Test.** `known_issue_a23_a_guest_whose_lease_is_taken_in_the_pause_runs_on_neither_host_until_that_is_free`.
