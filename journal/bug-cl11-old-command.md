# CL11. The command of 39a7c91 could not read a rollout with a new option

**Found by** the tester of the clients. Its `rollout status` and `rollout pause` failed once a rollout had canaries.

**Cause.** `/v1` renamed keys, and passed on new ones that its clients refuse.

**Fix.** `/v1` is gone. A request for it is refused as invalid, with the advice to upgrade. `not-found` would have told a script that its VM or host was absent.

**Test.** `a_client_of_version_1_is_told_to_upgrade` in `http/tests/crowds.rs`.
