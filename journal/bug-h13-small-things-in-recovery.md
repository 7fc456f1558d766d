# H13. Small things in recovery

**Showed.** A truncated `entry`, `epochs` or `boot` kept the agent from starting, and the message named no file. With `boot` missing it deleted every record, and then refused to start. A copy that could not be removed for lack of descriptors kept its RAM. The package upgraded an agent on a kernel that it then refused.

**Cause.** Every bad record was fatal; a missing `boot` was taken for a reboot; a removal was tried once; the package had no check.

**Fix.** A damaged `epochs` or `boot` counts as missing, and is logged. Only another kernel's ID proves a reboot. A damaged `entry` is named, and removed if its VMM and its RAM are gone. A removal is repeated until the shortage has passed. `preinst` refuses such an upgrade.

**Cost.** Without `epochs`, the host no longer remembers which attempts it has seen for VMs that have left.

**Test.** `life::a_vm_outlives_the_damage_or_loss_of_the_hosts_own_records`, `a_damaged_entry_is_named`, `a_copy_that_could_not_be_removed_for_lack_of_descriptors_is_removed_later`, and `checks/findings/newcomer/offline.sh h13`.

**Still open.** A live VM's damaged `entry` still keeps the agent from starting. The VM cannot be listed, and a report without it would invite a second copy. `known_issue_h13_a_damaged_entry_keeps_the_agent_from_its_other_vms` shows it.

**Second reader.** A live VMM with a damaged `entry` and no RAM file was killed. The agent now refuses to start: `life::a_running_vm_with_a_damaged_entry_and_no_ram_file_is_not_killed`. `preinst` let [Linux 6.9](bug-k40-userfaultfd-can-block.md) pass, and no longer does; `make try-package` upgraded through it.
