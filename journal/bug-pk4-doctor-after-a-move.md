# PK4. Just after a move, the doctor and a dry run called a drain blocked

**Found by** the tester of the tools: "host `a` has a copy of it already". The real drain worked.

**Cause.** A move completes before its source has ended its copy. A drain plans again, but a dry run plans once.

**Fix.** A drain's dry run first waits for such copies to go, for 10 s at most. The dry runs of a single move and of a rollout do not wait.

**Test.** `checks/findings/libvirt/doctor-after-a-move.sh`.
