# H17. A lost `boot` file passed for a reboot

**Showed.** During an empty host's patch step, `state_dir` was lost or its `boot` damaged, and the agent restarted. The rollout called the host `patched`, and sent it a VM, with its reboot yet to come (`fleet/h17-boot-id-lost.sh`).

**Found by** a tester of operations.

**Cause.** The agent drew a new boot ID, and a controller takes any new ID for a reboot.

**Fix.** A copy of `boot` is kept in an extended attribute of `memory_dir` itself, which outlives the deletion of every file there. A lost ID is restored from it, if it is of this kernel's boot.

**Cost.** A test that fakes a reboot must mount a new tmpfs. The lab did already; `fleet/lib/fleet.sh` and `fleet/soak-rollouts.sh` only emptied theirs, and now mount one.

**Test.** `life::h17_the_loss_of_the_hosts_records_does_not_pass_for_a_reboot`, which fails without the fix.

**Still open.** If `state_dir` is lost or changed while `memory_dir` is also changed or made anew, the ID is new: `known_issue_h17_…`. An ID made from the kernel's own would close that, and was not built.
The lab and most scripts fake a reboot in just this way, on one kernel, so each would first have to fake the kernel's ID, as the outsider does.

**A tester** of the fix found two more false reboots, each in 3 of 3 runs: `state_dir` is put back to a copy from before the last reboot, when the ID's copy is not consulted (`fleet/h17-boot-id-put-back.sh`),
or is lost in the upgrade from a release that kept no copy (`fleet/h17-lost-in-upgrade.sh`). By reading, each faked reboot still gives a new ID, but for that of `host/held-after-outcome.sh`, which keeps its tmpfs.
