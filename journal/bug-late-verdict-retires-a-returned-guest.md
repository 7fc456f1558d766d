# XP7. A late verdict sets aside a guest that has come back by virsh

**Found by** an outside test of the bar on a destination that is in doubt. That bar has caused it: 9ddefed3's agent passes.

**Showed.** A destination lost power after Finish. Its agent then went down, the host was removed, and the source resumed the guest. Plain `virsh migrate` brought the guest there, where it was shut off or suspended. When the agent rejoined, it removed the definition, and renamed the only current disk to `.decant-old-*`. No data was lost.

**Cause.** `EndDoubt` ends a doubt for a guest that runs, and ignores the hook's record that a migration has brought one. So the verdict on the old move has `Retire` run.

**Open,** with no time for an attempt. The bar stays, since the second copy that it prevents is worse. The hook's record would have to say which migration it is of, or the move in doubt could pass for a return.

**Test.** `owner/stranded-return-unseen.sh off`, which is expected to fail.
