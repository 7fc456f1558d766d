# N11. The doctor passed a host whose certificate had expired

**Showed.** No VM could leave or enter that host, but `decant doctor` exited with 0. The controller's connection was older than the expiry, so the host was reachable.

**Found by** a tester of the operator's tools.

**Cause.** Any failure to connect to a host that the controller reaches was a warning, since the operator's machine may have no route there.

**Fix.** A connection that TLS fails is a failure, whichever side's certificate is refused.

**Cost.** None.

**Test.** `the_doctor_fails_a_host_that_missed_a_step_of_the_authoritys_rotation`; `ops/doctor-expired.sh`.

**A tester** of the fix ran the doctor 730 times against a host that refused its certificate, and the new test 40 times, under load: it failed the host each time.
