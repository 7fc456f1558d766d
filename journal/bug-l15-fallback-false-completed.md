# L15. `completed`, of a domain that never left

**Showed.** The destination ran a clone with another name and the same UUID. libvirt refused the migration, and `vm migrate` said `completed`.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** The destination took any running domain of that UUID for the arrival, and the controller preferred its `completed` to the source's `stayed`.

**Fix.** A destination refuses a UUID that is active there, and follows only a QEMU of the domain's name that was started to load a guest. The controller says `completed` only if neither host contradicts it,
and `in-doubt` while the guest has left its source and the destination is silent.

**Cost.** None.

**Test.** `libvirts_migration_has_completed_only_if_both_hosts_bear_that_out`, and `checks/findings/libvirt/fallback-false-completed.sh`.

**Second reader.** Read the merging of the two hosts' outcomes, reran the script, and found nothing.
Without the controller's half of the fix, its unit test fails.
