# DI14. A transient domain's disks stayed set aside

**Found by** a fixer of the disks, by reading.

**Showed.** The source lost power after the commit, and the guest never ran on its destination. Its newest disk kept the name of an old file, which the doctor tells operators to remove.

**Cause.** A source asked how such a move had ended only if it had a definition to see to.

**Fix.** It records a transient domain's move too. That costs one synced file before the precopy, as for any other domain.

**Test.** `libvirt/transient-put-back.sh`.
