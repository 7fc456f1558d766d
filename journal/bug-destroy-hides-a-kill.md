# `vm destroy` did not say that it had killed a held copy

**Showed.** With the destination silent, it said only that the VM may be there.

**Found by** the run with 4,000 agents.

**Cause.** The refusal looked only at what was left.

**Fix.** It names the host whose copy it has killed. See [the design](what-the-store-knows.md).

**Test.** `a_destroy_that_cannot_reach_the_destination_…` in `fleet/src/state/status_tests.rs`.
