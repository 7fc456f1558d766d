# I8. A VM that `vm start` had booted was missing from `vm list`

**Showed.** In the outsider's check, profile `storm`, seed 9304. The host was marked unreachable as the boot was sent, answered it, and its agent was killed before it reported.

**Found by** [the independent check](independent-check.md).

**Cause.** Only a report put a VM in the registry. The name was barred but not listed, and had the host been lost, the VM would never have been `failed`.

**Fix.** A silent host's answer to a boot registers the VM. It is listed like any other VM of that host.

**Cost.** None.

**Test.** `fleet/src/state/status_tests.rs`: `a_vm_that_has_booted_is_listed_though_its_host_has_not_reported_since`.

**Second reader.** Read it, and saw its test fail without the fix. Found nothing new.
