# R7-CL11, and UP3's rest. A call failed while its guest ran on the destination

**Showed.** The link between two hosts was cut as the guest started on the destination. A controller, which reached both, discarded the source's copy after 10 s. The call failed, and Nova's rollback destroyed the guest and its disk.
With no controller, the same followed the timeout if the source's QEMU had ended behind the cut ([UP3](bug-up3-cut-that-refuses.md)).

**Found by** an outside test of the clients.

**Cause.** The agent took a copy that was no longer held for an operator's verdict of failure.

**Fix.** A verdict is read from the host's outcomes, and never inferred. A discard on the word that the VM is elsewhere is kept there too, and makes the call succeed. With no verdict the call waits, whether or not a copy is left.
An operator's discard ends it with [an error at which Nova deletes nothing](what-the-proxy-tells-nova.md#when-no-word-will-come).

**Cost.** `virsh destroy` of a held copy no longer ends its call; `decant vm resolve --discard --local` does.

**Test.** `proxy/nova-deletes.py cut`, `dead` and `given-up` each lost the guest before.
