# R7-OP9, R7-OP10. `enroll --controllers` reports controllers that do not work

**Showed.** Where the first controller's `listen` named its own address, the other two could never start (OP9). Where the three were other machines, the old controller ran on, and took the agents from them (OP10). `enroll` exited with 0 both times.

**Found by** an outside test of the operator's tools.

**Cause,** as read. `start_replica` copies this machine's whole file, and the last check passes if any one controller leads. `start_controllers` stops this machine's controller only if it is one of the three.

**Open.** No fix has been tried yet.

**Test.** `packages/replicas-never-start.sh` and `packages/old-controller-leads-on.sh`, in containers, are expected to fail.
