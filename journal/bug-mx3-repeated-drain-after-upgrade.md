# MX3. After an upgrade, a repeated drain dropped its `--unmovable shut-down`

**Showed.** A drain that a controller of 0.2.0 had begun was repeated with no flag under this release, and blocked on a pinned domain.

**Found by** the tester of mixed releases.

**Cause.** The command asks that the policy be kept only if the drain has an ID, since 0.2.0 refuses that key. A drain of 0.2.0's had none.

**Fix.** Such a drain is shown with the ID 0. A waiting command does not take that for another drain's, since a leader of 0.2.0 also drops the ID of a drain that it stores again.

**Test.** `a_drain_that_the_last_release_began_has_an_id_…` in `fleet/src/state/reboot_tests.rs`.
