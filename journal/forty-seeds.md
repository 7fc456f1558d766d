# Forty seeds of the history's check

[`stress.py`](../checks/findings/history/README.md) ran for 100 s a seed, on release builds, at a load of 30 to 133 on 32 cores. No seed was run twice.

    p=(mixed commits rollouts stores mornings)
    for s in $(seq 9501 9540); do checks/findings/history/stress.py $s 100 ${p[s % 5]} $( ((s % 4)) || echo file); done

| seeds | build | seeds with a breach |
| --- | --- | --- |
| 9401 to 9440 | aff92364 | 9403 |
| 9501 to 9540 | aff92364, with the fixes of that breach, A28, ST9 and three of Nova's drains | none |

**Seed 9403** had a VM missing from `vm list`, after the store had gone back to when its host was removed. No controller can list that VM, and the promises have the operator add such a host again.
The checker allowed for this after a lost store, but not after an old one. It now does, for that host alone, and only until it is added.

The same record had [a wrong answer](bug-old-store-denies-a-vm.md) that the checker had missed. It now judges each destroy that finds no VM, and rejects that record for it.
The first row's records that had been made by then were judged again, with no other breach. `selftest.py` had all 60 of its doctored records rejected.

**A second reader** found the change sound, and a little lax: the allowance outlasts `host confirm`, and counts a removal that failed. The check of the list at rest has no such allowance.
