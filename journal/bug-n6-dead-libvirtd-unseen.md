# N6. The doctor and the metrics missed a dead libvirtd, and the fallback's stalls

**Showed.** With a host's libvirtd stopped for 50 s, the fleet's doctor passed it, dry runs promised its moves, and no metric showed it. A stall of libvirt's own migration was not counted.

**Found by** a newcomer who followed the documents, in the review of 1d217ea.

**Cause.** The agent told of a dead libvirtd only by being busy, which nothing but a drain looked at. Only the engine counted stalls.

**Fix.** After 10 s of silence the report says so in `unlisted` ([N1](bug-n1-drained-with-unlisted-guests.md)). The host is then `blocked` in the overview and in `decant_host_unhealthy`, and fails the doctor and a dry run. The fallback counts its stalls.

**Cost.** None.

**Test.** `a_host_that_may_have_unlisted_guests_is_unhealthy_and_fails_a_dry_run`, in the fleet, and `each_stall_is_counted_once`, in the agent. Each fails with its line of the fix taken out. `n6-unseen.sh` first showed it.
