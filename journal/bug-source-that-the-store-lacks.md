# TO1. A guest waited for ever for a dead source that the store did not list

**Showed.** The source died in postcopy, and the store with it. After `host confirm` the guest still stood on its missing page.

**Found by** an outside test of the operator's tools.

**Cause.** A source that the store had never known counted as heard, for good.

**Fix.** Once the operator has confirmed the hosts, it is timed as a silent one.

**Test.** `fleet/source-that-the-store-lacks.sh`. The unit test that demanded an endless wait now demands it only before `host confirm`.
