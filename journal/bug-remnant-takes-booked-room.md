# R7-PG9. A failed move's remnant takes another guest's room

**Showed.** Two domains of 1 GiB had their RAM in files, and the destination's tmpfs had 1,100 MiB. The first one's move failed. The second moved there, and its QEMU crashed as the guest touched new memory. The remnant still had 906 MiB.

**Found by** an outside test of pages.

**Cause.** Such RAM is a file in the common tmpfs, which the remnant keeps open. `evict_remnants` looked only at `capacity_mib` and `memory_dir`, and `receive_domain` counts no remnant against that tmpfs.

**Fix.** Remnants may take only what the domains' bookings leave of that tmpfs too. Two more ways to the same harm were found by reading, and have no test:

- Remnants were evicted only as a VM was added. They now are at each change of the host's state, as when a domain grows.
- A remnant counts as part of its own VM's booking when that arrives again, but QEMU's stream takes none over. Such an arrival now frees it.

**Cost.** A remnant in a memfd counts against that tmpfs too, as its domain does, and so may be freed needlessly.

**Test.** `libvirt/remnant-takes-booked-room.sh`.
