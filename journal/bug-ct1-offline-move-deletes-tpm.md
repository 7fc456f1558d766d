# CT1. An offline move through the proxy deleted a TPM's state

**Showed.** After `virsh migrate --offline --persistent --undefinesource`, neither host had that state.

**Found by** a tester of the proxy's fixes.

**Cause.** libvirt copies no state in an offline migration, and deletes the source's with its definition. The proxy looked into no offline call.

**Fix.** The proxy refuses that call for a domain with an emulated TPM, unless it has `persistent_state`.

**Test.** `an_offline_move_does_not_undefine_a_domain_with_a_tpm`.
