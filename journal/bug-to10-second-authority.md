# TO10. `enroll` made a second authority

**Showed.** `~/certs` had been put away. The host got a certificate that the controller did not trust, and later runs kept it.

**Found by** the second tester of the operator's tools.

**Cause.** A missing directory was taken for a new fleet.

**Fix.** It refuses, if the controller has an authority.

**Test.** `newcomer/offline.sh no-authority`.
