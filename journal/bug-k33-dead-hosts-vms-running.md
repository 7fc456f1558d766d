# K33. A dead host's VMs were listed as `running` until it was removed

**Showed.** They had only a note, and raised no alert of their own.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** A host's last report stood for ever.

**Fix.** After five minutes of silence its VMs are `unknown`. A new leader counts afresh.

**Cost.** A long outage of an agent now raises `DecantVmDown` for each of its VMs.

**Test.** `fleet/src/state/status_tests.rs`: `a_vm_is_unknown_once_its_host_has_long_been_silent`.

**Second reader.** Read the fix, and found nothing.
With the fix taken out, its test fails.
