# H17. A lost `boot` file passed for a reboot

**Showed.** During an empty host's patch step, `state_dir` was lost or its `boot` damaged, and the agent restarted. The rollout called the host `patched`, and sent it a VM, with its reboot yet to come (`fleet/h17-boot-id-lost.sh`).

**Found by** a tester of operations.

**Cause.** The agent drew a new boot ID, and a controller takes any new ID for a reboot.

**Fix.** A copy of `boot` is kept in an extended attribute of `memory_dir` itself, which outlives the deletion of every file there. If that is of this kernel's boot, an ID that is lost or from an earlier boot
is replaced by the copy's first part, a `.`, and a new second part. A rollout compares first parts. All else compares whole IDs, to learn whether the records were kept.

**Cost.** A test that fakes a reboot must mount a new tmpfs. The lab did already; `fleet/lib/fleet.sh` and `fleet/soak-rollouts.sh` only emptied theirs, and now mount one, as does `host/held-after-outcome.sh`.

**Test.** `life::h17_…` and `rollout_tests::h17_…`, which fail without the fix.

**Left open then, and since fixed: see [a host is its kernel](host-identity.md).** If `state_dir` is lost or changed while `memory_dir` is also changed or made anew, or in the upgrade from a release that kept no copy (`fleet/h17-lost-in-upgrade.sh`), the ID is all new: `known_issue_h17_…`.
A controller of an earlier release compares whole IDs in a rollout too. An ID made from the kernel's own would close that, and was not built.
The lab and most scripts fake a reboot in just this way, on one kernel, so each would first have to fake the kernel's ID, as the outsider does.

**A tester** of the first fix found two more false reboots: that of the upgrade, and a `state_dir` put back to before the last reboot, when the copy was not consulted (`fleet/h17-boot-id-put-back.sh`).
That fix also restored the whole ID, so a controller took lost records for kept: by reading, it could have called a move `stayed` that had begun, or a lost domain shut off. Hence the two parts.
A second field would have needed one in the store too. This way controllers of every release see the loss.

**A tester** of the fix gave two-part IDs to the controllers of both earlier releases, and upgraded those during a patch step. Moves and stores worked, and the rollout waited for the reboot, and saw it though the ID was lost again just after.
The agent's test is as strict as it was: it still wants the same boot after each loss, and now a new second part too.
