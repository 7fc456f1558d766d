# RQ4. Root kept a running guest's disk after a call that was passed on

**Found by** the tester who checked a record of requests against the promises.

**Showed.** The source's libvirtd restarted as Confirm ended its QEMU. The shared disk then belonged to root, so the destination's QEMU could not open it again.

**Cause.** A new libvirtd does not know that the QEMU was migrated. Only decant's own moves recorded the disks' owners.

**Fix.** A passage records them too, and restores them once the guest has left.

**Test.** `proxy/libvirtd-restarts.py confirm`.
