# DI6, EV8. The state of a TPM that only the definition had was deleted

**Showed.** A domain ran from a rescue XML with no TPM, and was moved. Afterwards neither host had the state.

**Found by** the tester of the disks, and the tester of domains' everyday life.

**Cause.** The plan looked at the definition's disks alone, and Confirm deletes the state that the definition names.

**Fix.** A TPM's state or UEFI variables that only the definition has are proven to be shared, or bar the move, as such a disk does. A TPM that has yet to get its state bars nothing.

**Test.** `state_that_only_the_definition_has_bars_the_move`, in the lab.
