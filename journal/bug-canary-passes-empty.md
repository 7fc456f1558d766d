# R7-OP3. A cordoned canary passed with no guest, and a bad kernel cost 15 of 28 VMs

**Showed.** The first host was empty and cordoned. It was chosen, judged empty, and the next hosts got whole drains.

**Found by** an outside test of the operator's tools.

**Cause.** The planner did not ask whether a canary could take a VM, and a pass without guests counted as any other.

**Fix.** The planner tries open hosts first. That alone would leave a host that no VM suits, or one that is cordoned later. So an empty pass only frees the canary's place: while a host that is due has a guest to move, another canary follows, and the empty one is judged again at its first guest.
A canary may now also get the VMs of a cordoned host that is due. Otherwise a fleet whose only guests are on such hosts would stand still.
The cost: each canary that passes empty adds `--min-ready` to the night.

**Test.** `a_cordoned_host_is_not_the_canary`, `a_canary_that_passes_empty_proves_nothing_about_guests`.
