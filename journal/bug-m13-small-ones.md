# M13. Six small false answers of the controller

**Showed.** A failed destroy unlisted its VM. An outcome was not shown after a restart. `host add` dropped the rack. A host stayed cordoned after a patch that worked. Settings 124 deep made their host's reports unreadable. A VM with 0 streams could not be moved.

**Found by** the reviewer of the controller, in the review of 1d217ea.

**Cause.** In turn: the VM was deregistered before it was killed; [O6](bug-o6-outcome-forgotten.md); no rack was taken for an empty one; a failure set the operator's cordon; and neither depth nor parameters were checked.

**Fix.** A VM is deregistered once it is gone. The rack is kept unless one is given. A failure's cordon is marked as such, and a patch that works lifts it. A boot is refused with settings over 32 deep, and a boot or move with no streams or no bandwidth.

**Cost.** A new field in a host's record.

**Test.** `fleet/src/state/status_tests.rs`: `a_vm_that_could_not_be_destroyed_is_still_listed_…` and `a_vm_that_could_not_be_reported_or_moved_is_not_booted`. `fleet/src/state/rollout_tests.rs`: `a_new_address_keeps_the_rack` and `a_patch_that_works_lifts_the_cordon_…`.

**Second reader.** Read the fix and ran its reproduction again, and found nothing.
