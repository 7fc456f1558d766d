# UP7. A lost guest was defined again after each undefine

**Found by** a tester who killed a destination's QEMU in postcopy.

**Cause.** The move's end wrote the definition, failed to note that in a record that had gone, and was repeated.

**Fix.** [Finish writes the definition](finish-is-the-handover.md), and a failed copy's end needs no record.

**Test.** `libvirt/lost-with-local-disk.sh`.
