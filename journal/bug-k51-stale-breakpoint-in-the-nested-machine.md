# K51. The nested machine's kernel met a breakpoint that was no longer there

**Showed.** Once, at a load of over 100, `h1_a_vmm_is_not_killed_for_writing_to_nfs` failed with `Oops: int3` in `kfree`, on two vCPUs at once. The dump showed no breakpoint at that address.

**Found by** a run of `make test`.

**Cause.** Linux rewrites its own code by way of a breakpoint, and does so in `kfree` and its like when the first memory cgroup is made. We infer that an emulated vCPU translated that code while the breakpoint was in it, and that QEMU kept the translation.
With no decant near it, switching `kernel.sched_schedstats` on and off under three busy pipes gave the same oops after some 240 switches, in one run at a like load.

**Fix.** The nested machine makes and removes a memory cgroup before it starts its other CPUs.

**Cost.** Nothing of decant's. The kernel rewrites other, colder code while tests run, and could meet the same race there.

**Test.** `k51_the_kernel_accounts_for_its_memory_before_a_test_makes_a_cgroup` checks that the rewriting is done by the time that a test starts.

**A tester** of the fix ran the new test 4 times at a load of about 40, and it passed. That does not show that the oops is gone.
