# H13. Small things in recovery

**Showed.** A truncated `entry`, `epochs` or `boot` kept the agent from starting, and the message named no file. With `boot` missing it deleted every record, and then refused to start. A copy that could not be removed for lack of descriptors kept its RAM. The package upgraded an agent on a kernel that it then refused.

**Found by** the reviewer of the host's side, in the review of 1d217ea.

**Cause.** Every bad record was fatal; a missing `boot` was taken for a reboot; a removal was tried once; the package had no check.

**Fix.** A damaged `epochs` or `boot` counts as missing, and is logged. Only another kernel's ID proves a reboot. Each save of an `entry` also writes a copy, in the file `listed`, from which one that is damaged or lost is restored. Without the copy it is named, and removed if its VMM and its RAM are gone.
A damaged record of libvirt's own migration is named, and ignored if that move has ended. A removal is repeated until the shortage has passed. `preinst` refuses such an upgrade.

**Cost.** Without `epochs`, the host no longer remembers which attempts it has seen for VMs that have left. An entry is written twice.

**Test.** `life::a_vm_outlives_the_damage_or_loss_of_the_hosts_own_records`, `an_entry_that_is_damaged_or_lost_is_named_and_restored`, `a_damaged_entry_is_named`, `a_damaged_record_does_not_keep_…`, `a_copy_that_could_not_be_removed_for_lack_of_descriptors_is_removed_later`, and `checks/findings/newcomer/offline.sh h13`.

**Still open.** If a live VM's `entry` and its copy are both damaged, or the last agent was of a release that kept no copy, or `state_dir` is put back to before the VM came, the agent does not start. Nothing else has the VM's name and settings, so it cannot be listed, and a report without it would invite a second copy. One copy outranks availability. Two `known_issue_h13_…` show it.

Nor does it start if the record of libvirt's own migration is damaged in mid-move, which a third shows. Records are replaced by `rename` and discarded at a reboot, so no crash damages one. Three ways round were weighed, and none was built:

- Rebuild the record from libvirt. That shows a paused domain, both before and after this host has let the other resume. A wrong guess runs two copies, or ends the only one.
- Keep a copy, as for `entry`. An earlier release would not update it, so after a rollback it could say that a source may resume when it no longer may.
- Start, and list the domain as `held`. Resolving it needs the record too: which end this is, which QEMU is the move's, and which disks must not be closed. That is a new way through the handover, for a fault that takes an outside hand.

The guests run on meanwhile, and the message says what to do.

**Second reader.** A live VMM with a damaged `entry` and no RAM file was killed. The agent now refuses to start: `life::a_running_vm_with_a_damaged_entry_and_no_ram_file_is_not_killed`. `preinst` let [Linux 6.9](bug-k40-userfaultfd-can-block.md) pass, and no longer does; `make try-package` upgraded through it.

A damaged record of libvirt's own migration was ignored in mid-move too. By the code, a leaving domain was then listed as running, and nobody lowered its bar or resumed an arriving one. The agent now names the file and does not start, as before:
`life::a_damaged_record_of_libvirts_own_migration_…`. A committed source whose engine record cannot be true is held, by its marker: `life::a_committed_source_whose_record_…`.
From reading: the first releases do not know `listed`, so after a rollback to one its copy can be stale. That matters only if `entry` is also damaged before a new agent has started once.

That refusal was only read. Its advice allowed a paused second copy, which the agent would then list as running; it now asks that there be none. Removing the file lowers no bar and resumes no domain: the operator has to.
Its test has since been seen to fail without it.

**Second reader, of the third open test.** It and the test that shares its helper passed 5 runs of 5. The latter asserts what it did before.

## Both records damaged or lost

Each save now also writes the entry to an extended attribute of the VM's RAM file, which is on another file system and lives as long as the guest's memory does. Recovery restores the entry from there:
`an_entry_and_its_copy_that_are_both_damaged_or_lost_are_restored_from_the_ram_file`, which was the first `known_issue_h13_…`. It costs one `setxattr` for each save.

## The VM's whole directory is gone

For a VM of decant's own launcher, the VMM's identity went with the directory, so the agent still refused to start. Recovery now takes for the VMM the one session leader that maps the RAM file, and restores the entry from that file.
The VM is listed, and can be destroyed. Its socket is gone for good, so a move is refused with that cause. The host's other VMs move as ever.

**Test.** `life::a_vm_whose_whole_directory_is_gone_is_listed_and_keeps_no_other_from_moving`, which was the second `known_issue_h13_…`, and fails without the fix.
`a_host_passes_for_empty_only_if_it_is` now removes the RAM file's copy too, so that it still meets a VM with no record.

If that VM was in a move, the agent still refuses, and the guests run on: that copy may be paused, and nothing could resume it. Only root's own hand in `state_dir` does that.
