# L26. A move swapped two images that had swapped names

**Showed.** The files of a running VM's two disks traded names. The move completed, and the guest's first disk was its second.

**Found by** a tester of the engine and of decant's own QEMUs.

**Cause.** [The proof](bug-l6-guest-moved-onto-another-disk.md) asked whether QEMU had the file at a path open, but not as which image. The names in `/proc` follow a rename.

**Fix.** One of decant's own QEMUs gets each image as an `fdset`, so `query-fdsets` tells its descriptor, and the path must lead to that file.
A domain's QEMU opens paths, and tells no node's descriptor. So the agent records where each path leads when it first sees that image, by the QEMU and libvirt's `index`, in `/run/libvirt/decant-images`.
A path that leads to the file of another index is refused. The source checks as it marks the disks, and, but under the proxy, again once the destination is ready.

**Cost.** One more call of libvirt's for each domain in a survey, and a look at a domain's images whenever it gains or loses one, for which the survey waits up to 2 s.

**Still open.** A swap before any agent has seen the image in that domain, and a QEMU that the first release launched, which has no `fdset`. A source of an earlier release makes no check.
All that QEMU tells of a node's own descriptor is its allocated size, which is the same for two disks that are alike, as in the script, and for any two devices. Changing it to tell them apart would write to a customer's image.

**Test.** `l26_…` in `crates/vmm`, and `swapped-disks.sh` in `checks/findings/host` and `libvirt`. With `unseen`, the latter is expected to fail.

**A tester** of the fix found nothing refused in vain: by both engines after hot-plug, restarts of the agent and libvirtd, snapshots, commit, pull, a managed save and a new start on swapped files; nor for decant's own QEMUs with a backing chain, also from 1d217ea. `restart` and `unseen` gave the same verdict 8 times each under load.
Hung storage adds 2 s for each of its domains to the first survey, and a look that it fails is not repeated until the agent restarts or the domain's images change.

**Still open,** as that tester found: nothing looks again after the move has begun. If two qcow2 images swap names in the precopy, QEMU reopens them by path at the handover (`libvirt/swapped-in-move.sh`).
The engine's move fails, and the guest is on its source with the other disk, paused or running. The fallback leaves it so on the destination, paused. Raw images kept their files.

That tester also saw one domain on hung storage stop the whole survey, as it did before this fix: the survey's Begin hangs with that domain's job (`libvirt/survey-on-hung-storage.sh`).
