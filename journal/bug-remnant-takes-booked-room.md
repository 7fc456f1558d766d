# R7-PG9. A failed move's remnant takes another guest's room

**Showed.** Two domains of 1 GiB had their RAM in files, and the destination's tmpfs had 1,100 MiB. The first one's move failed. The second moved there, and its QEMU crashed as the guest touched new memory. The remnant still had 906 MiB.

**Found by** an outside test of pages.

**Cause,** as read. Such RAM is a file in the common tmpfs, which the remnant keeps open. `evict_remnants` looks only at `capacity_mib` and `memory_dir`, and `receive_domain` counts no remnant against that tmpfs.

**Open.** No fix has been tried yet. Remnants are also evicted only as a VM is added, and not as one grows. That was not run.

**Test.** `libvirt/remnant-takes-booked-room.sh` is expected to fail.
