# HO2. A slow call in a move's set-up failed it with a false reason

**Showed.** In the nested machine, `decant-lab libvirt kinds` got "has changed since its move was ordered". The guest stayed.

**Found by** the tester of libvirt's hosts.

**Cause.** A call that holds the domain's job for 5 s, the move's own too, makes the survey list the domain as busy. The source compared that passing verdict with the order's.

**Fix.** A verdict that may pass is left out of the comparison. libvirt's Begin still refuses a domain with a block job or a snapshot.

**Test.** `a_domain_that_only_seems_busy_since_its_order_may_leave`.
