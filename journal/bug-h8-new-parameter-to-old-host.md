# H8. A VM with a new parameter could not move to an old host

**Showed.** The source refused: "this host's VM is not the one that the attempt describes".

**Found by** the reviewer of the host's side, in the review of 1d217ea.

**Cause.** The controller leaves out the parameters that the destination does not know, and the source compared them with its entry.

**Fix.** The source compares all but the parameters, and keeps its own.

**Cost.** None.

**Test.** `agent/src/inventory/tests.rs`: `a_vm_leaves_by_an_attempt_that_lacks_the_parameters_…`.

**Second reader.** Read the fix, and found nothing.
With the fix taken out, its test fails.
