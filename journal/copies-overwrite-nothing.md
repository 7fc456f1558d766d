# A copy of a disk overwrites nothing, and books its space

**Problem.** A returning domain could overwrite the file that it had left, if file times and libvirt's log said that nobody else had written to it. Both can be wrong. And a drain copied a disk of 200 MiB to three hosts with 100 MiB free: it filled each, left the partial file, and stopped a guest on each.

**Choice.** The source renames its old file once the domain has gone, and only an operator removes it. So no claim is needed: a target is new, blank, or named by the domain's own definition there.

**Partial copies.** A list of files that may be removed is unsafe: while the agent is down, a partial file can become someone's disk. So the file is renamed once QEMU has it open, and gets its name back just before Finish. No domain names a file with decant's own ending, so it can be removed after any crash.
The cost is a rename and a sync of its directory in the pause. A whole copy that had its name while no agent ran is set aside, and not removed.

**UEFI variables and logs** are copied aside, and not renamed: the file may be on shared storage that is not listed, and then it is the running domain's own.

**Thin copies.** MiB taken by the copy of a disk of 128 MiB with 4 MiB of data, by `virsh migrate`:

| disk | libvirt 11.3, QEMU 10.0 | with `migrate_disks_detect_zeroes` | libvirt 12.8, QEMU 11.1, with it |
| --- | --- | --- | --- |
| qcow2 | 4.3 | 4.3 | 4.3 |
| qcow2, metadata preallocated, as by `virt-install` | 129 | 4.3 | 4.3 |
| raw | 128 | 128 | 4.0 |
| raw, `discard='unmap'` | 128 | 4.0 | 4.0 |

So decant asks for zeros to be detected, and books a raw disk in full unless it has `unmap`. Punching holes in the pause was rejected, since it takes a call for each extent. Changing `discard` would change the guest's device.

**Booking.** `qemu-img measure` gives the size, since a file's blocks leave out backing files and compression. It is an estimate, and other guests write meanwhile. `fallocate` would reserve for sure, but only for raw files that are not thin.
So the agent keeps a margin, looks every 10 ms, and kills the waiting QEMU at half the margin. It can do so only until the file has its name back, so never once the guest may run.
