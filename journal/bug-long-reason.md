# The reason of an `unknown` VM was 2 KB long

**Showed.** It named each of 200 silent hosts.

**Found by** the run with 4,000 agents.

**Cause.** A new leader knew nothing of any host that it had not heard.

**Fix.** A host whose last word is stored is named only if the VM may have gone there. Beyond ten hosts the reason ends with "or any other that does not answer". See [the design](what-the-store-knows.md).

**Test.** `a_reason_stays_short_…` in `fleet/src/state/status_tests.rs`.
