# CT3. An upgraded agent's empty list replaced a restored store's true one

**Showed.** An agent of f0f1ece6 had shut the domain down. After the upgrade and a restore it stayed off.

**Found by** a tester of the fix for [OP8](bug-op8-restart-forgotten.md).

**Cause.** An agent with no record reported an empty list.

**Fix.** It reports none, and the store's then holds.

**Test.** `the_next_agent_lists_the_domains_that_were_added_and_not_removed`.
