# TO9. `enroll` added no host while its controller was a follower

**Showed.** Each host took minutes, and failed.

**Found by** the second tester of the operator's tools.

**Cause.** It overwrote `DECANT_CONTROLLER`.

**Fix.** It keeps that, unless it is setting the controller up.

**Test.** `newcomer/offline.sh follower`.
