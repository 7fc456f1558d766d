# R7-OP11. After a rotation with `renew --online`, hosts fail the doctor

**Showed.** A host had been set up after a revocation. After the manual's three steps its `crl.pem` was "not signed by an authority in `ca.pem`", so it failed every rollout's checks.

**Found by** an outside test of the operator's tools.

**Cause,** as read. `rotate-ca` also changes `crl.pem`, and `renew --online` sends no list. `read_crl` excuses a retired list only as `crl-saved.pem`.

**Open.** No fix has been tried yet.

**Test.** `fleet/rotation-fails-the-doctor.sh` is expected to fail.
