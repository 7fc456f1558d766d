# L6 (H10). A guest was moved onto another file of its disk's path

**Showed.** A move completed, and the guest read other data: the destination had its own base image, an old copy under a missing mount, or a file that was never shared. Domains and decant's own QEMUs alike.

**Cause.** Only paths were compared. libvirt's XML for a migration also leaves out the backing files that it found in headers, so vetting never saw those.

**Fix.** A move has a new first step: the source marks every image that its QEMU has open, and the destination must find the marks ([docs/disks.md](../docs/disks.md)). A marker beside the file is the proof, since `st_dev` differs between NFS clients, a copy can have its original's inode number, and many mounts share no locks. A domain with an image outside the shared storage is unmovable by either engine, in the dry run and the doctor too. The proxy fails such a call, and does not leave it to libvirt.

**Cost.** Three more calls and a few milliseconds before a move of a VM with disks. Three new routes, and `verifies_disks` in the report; with an old agent or controller there is no proof. Domains with files in no listed directory, or on a device with no world-wide name, no longer move. A local base image or ISO is read whole on both hosts at each attempt, for up to 90 s on each.

**Test.** `libvirt/other-disk.sh backing` and `unmounted`, and `proxy/other-disk.py`, in `checks/findings`; `vmm/tests/qemu/disks.rs`; the unit tests of `vmm/src/libvirt/disks.rs` and `vmm/src/disks/device.rs`. Real NFS and SANs were not at hand: two FUSE mounts stand for two clients.

**Still open.** Where the source can make no marker and the mounts share no locks, the inode's number and birth time decide, and a replica of the server would pass (`known_issue_l6_…`). A migration that the proxy leaves to libvirt gets no proof (`proxy/other-disk.py libvirt`), nor does one with an old agent or controller (no test). Refusing the first case would also refuse every true share that takes no marker and no lock.

**Second reader.** A domain with an identical base image or ISO on each host could not move at all, though that is safe. Those are now compared by SHA-256 (`libvirt/local-base-image.sh`). `other-disk.sh` passed whatever kept the guest at home, and now checks the reason. A mount that changes between the proof and QEMU's open is not noticed; that was read, not run.

**Third reader.** `other-disk.sh` is stricter than it was, and `proxy/other-disk.py` is the same without its new argument.
