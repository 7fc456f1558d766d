# Another process's write to a local volume was undone by its move

**SK9.** Found by the soak of seeds.

**How it showed.** During a move, `dd` wrote to the source's block device. The move completed, and the guest read the earlier data.

**Cause.** A fanotify group without `FAN_REPORT_FID` gets no event for a device, though its mark succeeds.

**Fix.** Devices have a group of their own, with that flag. It is asked for opens and writes, not for closes, since LVM and libvirt open devices for writing and write nothing. QEMU's own writes keep the queue from running empty, so a look reads only as many events as were there at its start.

**Cost.** Each of QEMU's writes to a device raises an event during a move. That was not measured. [A later fix](bug-unannounced-writers.md) counts closes too.

**Test.** `disks/written-in-a-move.sh device`, and its control.
