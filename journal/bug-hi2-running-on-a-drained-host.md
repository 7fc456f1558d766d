# HI2. A VM was `running` on the drained host that it had left

**Showed.** A move completed while its destination was out of sight. The source was switched off, and the next leader listed the VM there.

**Found by** the tester who first read the controller's state.

**Cause.** Only the destination's report moved a VM's entry.

**Fix.** A final outcome moves it too, and the destination's last word is stored. See [the design](what-the-store-knows.md).

**Test.** `a_vm_is_not_listed_on_the_host_that_it_has_left_…` in `fleet/src/state/status_tests.rs`, and `checks/findings/history/running-on-drained-host.py`.
