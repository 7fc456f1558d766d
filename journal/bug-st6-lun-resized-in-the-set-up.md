# ST6. A LUN that was resized in the set-up arrived with its old size

**Found by** the tester of the storage connectors.

**Showed.** After `virsh blockresize` while the destination was being prepared, the guest could no longer reach the disk's new part.

**Cause.** The sizes that Begin compares with the proof's were only those of files and devices.

**Fix.** They are those of all disks.

**Test.** `libvirt/resized-while-preparing.sh lun`.
