# CL10. A dry run said `blocked` of a drain that worked

**Showed.** A VM had to make room, and barred its anti-affinity group from both its hosts.

**Found by** the tester of the clients.

**Cause.** The dry run made one plan. A drain plans again as its moves end.

**Fix.** While a VM is left, the dry run completes its moves in a copy of the fleet, and plans again.

**Test.** `a_dry_run_plans_again_once_a_vm_has_made_room_as_the_drain_does`.
