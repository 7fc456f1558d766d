# Two soaks at 075b75e9

Both ran side by side on the release build, on fresh seeds, after the fixes of local disks and of a guest's owner. **Neither passed.** No failure below has been repeated or traced, so each may be the product's or the check's.

## The seeds' soak

`make seeds-soak` was stopped after 11 minutes. 13 of its 16 seeds had ended, with 854 moves, and 10 of them passed.

| seed, under `trixie+storage` | what it saw |
| --- | --- |
| 712809, move 4.2 | **Eight blocks read as zeros** after the guest was started again on its source. The disk was qcow2 with `copy_on_read`. A tenant's snapshot and commit had come in a slow copy ahead, and both hosts then lost power in the move's seeding. Whether those writes had been flushed, and whether the commit alone does this, is not known. |
| 743906 and 962133 | A disk with `copy_on_read` arrived with 4,099 blocks for 4,608 in one, and a move with no fault failed in the other. Both look like SK2, but its wrong size had been seen only for raw disks. |

## An outside record under faults

Four runs of 420 s, seeds 170309, 369085, 634088 and 746614, in which hosts often come back on an old or an empty disk. They made 333 moves. The checker reported no wrong page, second copy or lost write to a disk, and seven breaches:

| count | breach |
| --- | --- |
| 2 | **One guest had older UEFI variables and TPM state** than it had written. Its move was in doubt, all four hosts lost power, and a tenant defined and started it on the destination. |
| 2 | **A guest died** whose move was in doubt, and whose destination came back with an empty disk. Whether it had run there is not known. |
| 2 | A guest stood still for 11 and 38 s, held while its destination came back on an old disk. |
| 1 | `virsh domjobabort` succeeded after the commit, which is known (SS8). |
