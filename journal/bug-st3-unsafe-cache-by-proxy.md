# ST3. The proxy moved a shared disk with `cache='unsafe'`

**Found by** the tester of storage.

**Showed.** The guest lost writes to a shared LUN in a call that copied another disk.

**Cause.** Only the plan for decant's own moves had that bar.

**Fix.** Both plans go through `DiskPlan::check_modes`, which also bars the copy of a shareable disk or of two disks in one file, and through `check_no_sharer`.

**Test.** `checks/findings/libvirt/network-copies.sh`.
