# GU13. Under the proxy, a copy overwrote an image that held data

**Found by** the tester of the guards.

**Showed.** `virsh migrate --copy-storage-all` through the proxy completed, and an image that the destination had at that path was gone.

**Cause.** The caller's order was taken for consent. So was a definition on the destination, for a device or an encrypted image.

**Fix.** One rule, whoever chose the place (`disks/copy_targets.rs`). A file with data is set aside, and the new one gets its owner and, for a caller, its backing file. What cannot be made anew must be blank.
An encrypted image shows that without its key: by an empty L1 table, or by zeros after its LUKS header.

A device that was chosen, and still reads as zeros after 90 s, is taken for blank. To refuse it would leave no way to copy into a large device. Saving a device's contents first would take as much space again, and longer than a controller waits.

**Cost.** A device that holds an old copy must be zeroed before the domain comes back to it.

**Test.** `libvirt/copy-over-data.sh`, and `an_image_that_no_agent_can_make_…` in `lab/tests/lab/disks/kept.rs`.
