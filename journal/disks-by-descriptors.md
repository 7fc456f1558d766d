# A domain's disks are checked by QEMU's descriptors

**Problem.** The proof went by the paths in the XML, and the last check passed over any path that nobody had proven. Each fix left a narrower case: a `migrate` hook, a wrapper in `<emulator>`, a backing file in a header, a block copy's pivot, an agent that restarted and had forgotten the proof.

**Choice.** Deny by default. The source marks every file and block device that its QEMU can read. After Prepare the destination matches what its QEMU has open with what it has proven, and records device, inode and birth time in the move's record.
Between Finish and Resume, nothing else may be open. The guest has not run by then, so the source takes it back.

**What is not a disk.** A list of the paths that QEMU may have would refuse each new device. So it goes by how a file is used: a log is open only for writing, RAM is mapped, and firmware is named by the XML or is read from `/usr`. Sockets, pipes and character devices never count.

**Tried.**

- Telling disks by QEMU's locks alone. A waiting QEMU has none, and `locking=off` never has. A lock now only overrides the exceptions for `/usr` and mappings.
- Recording only what looked like storage after Prepare. UEFI's code is locked only in Finish, so every UEFI domain was given back. Named files are now recorded whatever they look like.
- Looking for markers only after Prepare. libvirt would then change the owner of a wrong file before the refusal, and a dry run has no Prepare. So paths are proven first, and only a file that QEMU has by another path is proven again.

**Two LUNs with one name.** Two `tgt` servers give their first LUNs the same page 83h, and two QEMUs their first disks the same `t10.` name. No marker fits on a raw device, equal contents prove nothing of a clone, and a persistent reservation would change a customer's LUN.
So such a name counts only with an iSCSI target and portal that both hosts use, or the operator's word. One common portal is enough, since hosts have different paths to an array. This was tested on a copy of sysfs's layout, and not with a kernel's initiator.

**Overlays.** A vouched directory passed as an overlay's lower layer. Asking only whether the image is in the upper layer would pass a stale copy-up, so the marker must be there too, and vouching no longer counts.

**What is left** is [two images that swap names](bug-l26-swapped-images.md). Descriptors do not say which is which disk's, so the record of each path's file, and the looks during a move, stay.
