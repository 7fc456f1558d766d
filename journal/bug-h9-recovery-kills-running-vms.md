# H9. Recovery killed running VMs

**Showed.** With an old `state_dir` unpacked over the present one, a starting agent killed about half of the VMs that had been away and come back. It also killed a VM whose `entry` was missing.

**Found by** the reviewer of the host's side, in the review of 1d217ea.

**Cause.** Of two entries with one name, the one whose random ID sorted later displaced the other. And a directory with no entry was always taken for half made or half removed.

**Fix.** Of entries with one name, the one with a live VMM stays; failing that, the one with a RAM file. If two VMMs live, the agent refuses to start.
A copy that has an entry also has the empty file `listed`, which is removed first. With that and no entry, a live VMM makes the agent refuse to start. The mark is of the listed, so that what an earlier release left half made is still cleared away.

**Cost.** One more file for each VM, which earlier releases ignore.

**Test.** `life::an_old_entry_that_was_put_back_does_not_displace_a_running_vm` and `a_running_vm_whose_entry_is_lost_is_not_killed`. `h9-restore-kills.sh` first showed it.

**Second reader.** `h9-restore-kills.sh` held. A running VM was still killed if its `entry` was damaged and its RAM file gone: see [H13](bug-h13-small-things-in-recovery.md).
