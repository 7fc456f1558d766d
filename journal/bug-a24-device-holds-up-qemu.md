# A24. A device that gets in round the resume holds up QEMU

**Found by** the audit of what the documents admitted.

**Cause.** libvirt allows no job between Finish and the resume, so a vhost-user device can be plugged in then. It [waits for the last page](bug-v1-dimm-unplugged-in-postcopy.md), under QEMU's big lock.

**Still open.** That file has both attempts: refusing the device its RAM left it dead though `virsh` had reported success, and a parked migration cannot be begun before Finish.

**Test.** `libvirt/plugged-in-postcopy.sh resume monitor` is expected to fail.
