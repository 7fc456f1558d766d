# K9. No test moved a domain on hugetlbfs

**Showed.** docs/libvirt.md lists hugetlbfs as moved by the engine, but 8123e54 had deleted the one test of that, and no document said so.

**Found by** the audit of known issues, in the review of 1d217ea.

**Cause.** Huge pages are a setting of the whole machine, so the test ran in the nested one. There a Linux guest is under two emulators, and did not boot in time.

**Fix.** The test is back, with a small guest that needs no Linux. It fills half of its RAM, and checks all of that after each of two moves with postcopy.

**Cost.** That guest does not write during the move. Writes on hugetlbfs are left to the engine's `hugetlbfs_regions_on_debians_kernel`.

**Test.** `a_domain_on_hugetlbfs_moves_to_and_fro`, in `make libvirt-soak`.

**Second reader.** Read the test, and did not run it. It asserts the engine, remote faults, huge pages on arrival and every filled page.
