# R7-OP2. A host that had forgotten its trial took guests, and its timer killed them

**Showed.** The host came back from its kexec with no `[steps]` table. The rollout called it patched, and ran no `confirm`.

**Found by** an outside test of the operator's tools.

**Cause.** Only the host's report said that it was on trial, and a report with no steps said nothing.

**Fix.** The store has each trial that was ordered, until the host reports a successful `confirm` that came after it. The host is closed while either side says so. The trial's timer also waits while the host has a guest.
The store's format rises to 5, since an older controller would drop the record.

**Test.** `a_host_that_has_forgotten_its_trial_takes_no_vm_until_it_is_confirmed`, `host/steps.sh guest`.
