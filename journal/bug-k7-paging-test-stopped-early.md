# K7. The paging test could not tell a timeout from a wrong page

**Showed.** `make paging` failed now and then on a starved machine, and said only that a move had failed.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** The test stopped at a failed move, before it checked the pages. The failures that were traced were timeouts, with the workers waiting for swap.

**Fix.** It checks every page first, and then still fails if the move did.

**Cost.** None.

**Test.** `crates/lab/tests/lab/paging.rs`.

**Second reader.** Read the change: the test asserts all that it did.
