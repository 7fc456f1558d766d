# HI4. After a restore, `unknown` left out the host that ran the VM

**Showed.** A VM went from a to b to c, and the store was put back. With b and c silent, only b was named.

**Found by** the tester who first read the controller's state.

**Cause.** The list assumed that the store has each host before the VM leaves it.

**Fix.** Every host that has not been heard since the store was found to be old is named. So is every silent host for a domain, which others can move. See [the design](what-the-store-knows.md).

**Test.** `with_an_old_store_…` in `fleet/src/state/status_tests.rs`, and `checks/findings/history/unknown-names-too-few.py`.
