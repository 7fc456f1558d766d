# R7-FD10. A local USB disk of the model `usb-bot` blocks every drain

**Showed.** Under libvirt 12.8 each move failed with "its QEMU shows no size for sda". `virsh migrate` moves it.

**Found by** an outside test of users' set-ups.

**Cause,** as read. `is_drive_of` looks for the disk's alias in `qdev`, and does not find it for this model.

**Open.** No fix has been tried yet.

**Test.** `disks/usb-bot-disk.sh` is expected to fail.
