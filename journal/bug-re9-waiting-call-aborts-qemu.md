# RE9, RE10. A waiting call aborted Debian 12's QEMU

**Showed.** `virsh dump` on the destination, or `blockresize` on the source of a move that failed in its pause, killed the guest.

**Found by** the tester who checked a record of domains under load.

**Cause.** The call ran between the job's end and the resume. A QEMU before 10.0 asserts that its disks are active.

**Fix.** Such a source activates them within the job. A destination does so before it records that the guest may run, so an abort before that leaves the guest on its source.
The guard of a frozen agent ended the job first, and so still let the call in. It now activates the disks before that, and QEMU's stream has libvirtd keep its job from the start.

The activation itself could fail unnoticed, in half of the runs on a busy machine. The destination's QEMU had just ended, and libvirt 9.0 then gives the disk to root.
A source now gives the disk back to its owner, and tries again for up to 5 s before it ends the job.

**Test.** `checks/findings/libvirt/dump-kills-arrival.sh` and `waiting-call-kills-source.sh`, also with `frozen`.
