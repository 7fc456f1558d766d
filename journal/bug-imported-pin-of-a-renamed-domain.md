# TO6. An imported pin had no effect on a domain that had been renamed

**Showed.** `vm rules` showed the pin, and a drain moved the domain.

**Found by** an outside test of the operator's tools.

**Cause.** The planner's view was refreshed by the name in the rule.

**Fix.** It is refreshed for the copy that has the rule's UUID.

**Test.** `libvirt/imported-pin-of-a-renamed-domain.sh`.
