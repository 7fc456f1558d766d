# TO2. `host remove` and `host add` opened a host whose hook still ran

**Showed.** A cut ended the hook's `ssh`. The silent host was removed, and added again in the same boot. It got a VM, which the patch's reboot killed.

**Found by** the second tester of the operator's tools.

**Cause.** An unfinished hook barred the removal only of a host that answered.

**Fix.** It bars any. For a host that is off for good, say `rollout done` first.

**Test.** `a_silent_host_whose_hook_may_go_on_is_removed_only_on_the_operators_word`.
