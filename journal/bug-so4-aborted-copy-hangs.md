# SO4. An aborted call that was passed on could hang for good

**Found by** [the soak of a domain's files](files-soak.md), in three of seven such calls that it cancelled during the copy of two disks.

**Showed.** The call never returned. The guest ran on, but its job kept every change out, and the destination kept its waiting QEMU.

**Cause.** A lost wake-up in libvirt 11.3: its status file had one mirror as `running`, with `newstate='concluded'`, and the other gone. It seems that the event came while the migration's thread saw to the other mirror.
A second `virsh domjobabort` ended the job at once. decant already repeats the aborts of its own streams.

**Fix.** Every 2 s, the source's agent repeats the abort of a passed-on migration whose job shows as cancelled.

**Test.** `checks/findings/proxy/abort-repeated.py`. Nothing outside libvirtd can aim at the race, so that keeps the job open by holding Finish.
