# R7-FD1. A local LUN's copy lost its guest's writes

**Found by** an outside test of real users' storage: a SCSI disk of each host's own, given to the guest as `device='lun'`. Moves completed, and the writes made during the seeding were gone.

**Cause.** QEMU sends a LUN's commands to the device by `SG_IO`, past its block layer. No dirty bitmap or mirror sees them. Under libvirt's own mirror the guest's requests fail instead.

**Fix.** The one plan of disks (`plan/rules.rs`) copies only what is on a list, whichever carrier or caller asks: a disk, a CD or a floppy, whose image QEMU itself serves (`Disk::is_emulated`). A kind that a later libvirt adds is refused until it is listed.

| what else writes past the block layer | then |
| --- | --- |
| A vhost-user disk, a host device, an NVDIMM | It has no image that a move could copy. |
| A drive on QEMU's command line | It is never copied, and needs `vouched_servers`. |
| Another guest, on a `<shareable/>` disk | Refused already. |

**Cost.** A domain with a local LUN blocks a drain. A shared LUN moves as before.

**Test.** `plan::tests::a_disk_whose_writes_go_past_qemu_is_not_copied`.
