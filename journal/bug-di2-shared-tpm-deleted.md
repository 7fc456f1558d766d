# DI2. A move deleted a TPM's shared state, and a cancelled one blanked it

**Showed.** With the state on shared storage that `shared_filesystems` did not list, the guest's next start had a blank TPM.

**Found by** the tester of the disks.

**Cause.** decant passes `UNSAFE`, but libvirt still took the state for each host's own. Prepare made a new TPM over it, and Confirm deleted it.

**Fix.** No flag keeps Prepare from that, so the move is refused, in the dry run too, with the setting to add. The source marks the state, and a destination that sees the mark shares it, wherever it is.
A state that is each host's own is now saved before Prepare overwrites it, and before Confirm deletes it with a definition.

**Test.** `a_tpm_state_that_is_shared_unknown_to_libvirt_bars_the_move` and `a_tpm_state_is_saved_before_libvirt_overwrites_or_deletes_it`, in the lab.

**A tester** of the fix lost the state all the same, if the setting was in `qemu.conf` and libvirtd had yet to read it. It now counts only if libvirtd has started since that file changed, and is 10.9 or later.
