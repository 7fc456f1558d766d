# HI14. A VM was booted on a host that the store did not know to be in service

**Showed.** A leader that was cut off from etcd booted a VM on a host that had just been added, or had just returned from its patch. The next leader listed no such VM, and booted a second copy.

**Found by** the tester of the cluster's answers under faults.

**Cause.** A boot waited for no save.

**Fix.** A boot is a record in the store, and its host is told only once that and every earlier change are saved. A lone controller's moves now wait in the same way. See [the design](what-the-store-knows.md).

**Cost.** Two writes for each boot, and the wait for one.

**Test.** `checks/findings/history/boot-on-an-unsaved-host.py`.
