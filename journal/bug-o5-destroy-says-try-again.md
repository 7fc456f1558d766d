# O5. `vm destroy` said "try again", having killed the VM

**Showed.** A move was ordered while a destroy waited for a slow agent. The guest died, and the command exited with 3.

**Found by** the outsider's check, in the review of 1d217ea.

**Cause.** Nothing marked the VM as being destroyed, and a copy that was left gave the same error as a refusal that does nothing.

**Fix.** A VM that is being destroyed neither moves nor boots. Whatever copy is left is killed once more, and if one still stays, the error says that the VM may be dead or alive, with exit code 4.

**Cost.** None.

**Test.** `fleet/src/state/status_tests.rs`: `a_vm_neither_moves_nor_boots_while_it_is_being_destroyed`.

**Second reader.** Read the fix, and found nothing. A client that hangs up cannot leave the mark behind, since its request runs to its end.
With the fix taken out, its test fails.
