# DR11. `vm resolve --resume` dropped writes that the destination could have told of

**Found by** a review of the design. The destination's link went down at Finish. The guest ran and wrote there, and that host then lost power. It came back with the disk and the definition, but knew nothing of the move, so the source's older copy was resumed.
It is also what was left of [RQ2](bug-rq2-both-hosts-lose-power.md).

**Cause.** "It may have run" was only in the move's record, which is on a tmpfs. The list of outcomes kept `never-ran` across a boot, and not its opposite.

**Fix.** The destination's machine syncs that word to the domain's ledger before it resumes the guest, and offers the guest back if it cannot. A resume that QEMU refuses takes the word back. Recovery later moves it to the outcomes, which keep the latest 1,024.
Before a resume of a held domain, the controller asks the destination, and so does a source under `--local`. That holds for shared disks too, which older memory would corrupt.

| option | verdict |
| --- | --- |
| Count the entry before Finish as "may have run" | No further sync, but no held copy could ever be resumed. |
| Write it to the outcomes in the pause | That list takes up to 70 KB, and all arrivals share it. |
| Report the list to the controller, as `never-ran` is | Every move adds to it, so each report of each host would carry it. A report can also be out of date. |
| **The domain's ledger in the pause, and a question at `vm resolve`** | One write in place. The answer is fresh. |

**Cost.** One `fdatasync` in every domain's pause, and one write of the outcomes after it. A controller refuses `--resume` of a domain while its destination is silent, until that host is removed.

**Left to the operator.** A guest that someone has resumed by hand while the destination's agent was down, if that host then loses power. And any destination of 0.4.0.

**Test.** `libvirt/resume-after-a-run.sh`, the simulator's `RunIsRemembered`, and recovery's model.
