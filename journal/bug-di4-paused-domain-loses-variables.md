# DI4, EV7. A paused domain lost its UEFI variables

**Showed.** A domain that was moved while paused, and then stopped, started with the template's variables.

**Found by** the tester of the disks, and the tester of domains' everyday life.

**Cause.** QEMU writes the flash's file only when the guest first runs, and ignores an error then.

**Fix.** Before any guest may run, the destination reads the flash from QEMU's memory, and has a block job write it to the file. If that fails, as on a full disk, the guest stays on its source. [The options](guest-state.md).

**Cost.** That job and its flush are in the pause of a domain with UEFI.

**Test.** `a_paused_domain_has_its_uefi_variables_stored_under_…` and `a_guest_stays_if_its_uefi_variables_cannot_be_written`, in the lab.

**A tester** of the fix lost them on a destination of the last release. A source now refuses that move (`checks/findings/libvirt/paused-to-old-host.sh`).
