# M6. An old store that was noticed still ran a hook again, or opened its host

**Showed.** The copy had a host as `draining`; in truth its hook was running. `rollout resume` started a second, and `rollout abort` opened the host.

**Found by** the reviewer of the controller, in the review of 1d217ea.

**Cause.** Hosts that the rollout had out were left out of the cordons that follow an old store.

**Fix.** Every empty host is cordoned. One that the copy has as waiting or draining becomes `failed`, with that reason, so this rollout runs no hook for it.

**Cost.** Such hosts need another rollout, and one that was being patched needs an uncordon.

**Test.** `fleet/src/state/rollout_tests.rs`: `after_an_old_store_an_empty_host_gets_no_hook_and_no_vm_wherever_the_rollout_had_it`.

**Second reader.** Read the fix and ran its reproduction again, and found nothing.
