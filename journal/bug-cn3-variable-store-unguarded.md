# CN3. UEFI variables in a `<varstore>` had none of the guards

**Found by** the tester of the clouds' calls.

**Showed.** Under libvirt 12 a move overwrote the variables of another domain on its destination, and saved nothing. Such a domain was also passed on.

**Cause.** The inventory of a domain's files knew only flash. QEMU's `uefi-vars` device keeps the variables in a JSON file, which it writes as it loads the devices' state, and it ignores an error.

**Fix.** That file is among the domain's state, like its flash (`libvirt/guest_state.rs`). The destination also checks that QEMU has written it, and whole, before the guest runs.

**Test.** `libvirt/variable-store.sh`, and `a_migration_replaces_a_variable_store_and_not_its_template`.
