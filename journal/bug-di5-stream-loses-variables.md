# DI5. QEMU's stream lost UEFI variables that were written in precopy

**Showed.** The move completed, and a quarter of the guest's writes to its flash were gone.

**Found by** the tester of the disks.

**Cause.** QEMU's flash device writes its block of RAM without marking it dirty, so the stream delivers what the first pass read.

**Fix.** If the flash's file has changed during Perform, the source adds the flash to the handover's state, and the destination puts it into QEMU's memory before the commit.
At first it did so after Finish, when the monitor can tell the address, and a guest that was resumed by hand had the old ones. It now finds the block by its name, in QEMU's heap.
A destination that does not say that it takes flash would drop it, so such a move fails, and the guest stays. [The options](guest-state.md).

**Test.** `uefi_variables_that_are_written_under_qemus_stream_arrive` and `a_guest_that_is_resumed_by_hand_has_its_newest_variables_…`, in the lab.
