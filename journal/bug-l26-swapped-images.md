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

**Test.** `l26_…` in `crates/vmm`, and `swapped-disks.sh` in `checks/findings/host` and `libvirt`. With `unseen`, the latter is expected to fail, as is the former with `source` or `launched` and an earlier release.

**A tester** of the fix found nothing refused in vain: by both engines after hot-plug, restarts of the agent and libvirtd, snapshots, commit, pull, a managed save and a new start on swapped files; nor for decant's own QEMUs with a backing chain, also from 1d217ea. `restart` and `unseen` gave the same verdict 8 times each under load.
Hung storage adds 2 s for each of its domains to the first survey. A look that it failed was never repeated, so the record stayed empty. Each survey now tries again (`libvirt/survey-on-hung-storage.sh`).

## A swap during the move

**Showed,** to that tester: two qcow2 images swapped names in the precopy (`libvirt/swapped-in-move.sh`). The engine's move failed, and the guest was on its source with the other disk, paused or running. The fallback left it so on the destination, paused. Raw images kept their files.

**Cause.** QEMU opens the paths again as it lets go of its images, and nothing looked after the move had begun.

**Fix.** The engine looks once more before the pause, while the guest runs. In the fallback the source looks twice a second while the guest runs, and aborts the migration.
A move ends if a path leads to another of the domain's images, or if one that the guest writes to leads to a file that is neither the recorded one nor open in QEMU. The start of a move refuses both as well.
A look that fails or hangs ends no move, and none is made in the pause.

**Cost.** A connection to libvirtd and a helper process before the pause, for which the engine waits up to 5 s. In the fallback, a helper for each look. A swap of raw images now ends a move too.

**Still open.** A swap after the last look (`swapped-in-move.sh engine late`), and a move that the proxy leaves to libvirt. Only QEMU could close that, by opening its own descriptor again in place of the path.
In the fallback, an abort that meets the handover could resume the source on the other file, where the guest would have stayed paused.

**Test.** `swapped-in-move.sh engine` and `fallback slow` failed before. `l26_…` tests the rule for a replaced file.

**A tester** of the fix moved domains by both engines after snapshots and a commit, with a linked disk, and with an ISO that was replaced in the precopy. `swapped-in-move.sh` is as strict as it was, and its three listed cases gave the same verdict 8 times each under load.
But the engine's look follows its forecast: if an ISO's storage hangs, a pause with a goal of 100 ms and no postcopy took 2.3 to 2.7 s, against 0.2 s before (`libvirt/slow-last-look.sh`).
And the start of a move does not refuse a copied disk whose file was replaced, so the fallback now aborts a move that the dry run promised, and that used to arrive with the right data (`libvirt/replaced-local-disk.sh`).

That tester also found [L36](bug-l36-hung-storage-stops-the-survey.md).

Both are mended. The look before the pause now waits only for the images that the guest writes to, and takes what is known by then of the others. So two read-only images that swap names between the proof and the destination's start can escape the engine.
A copied disk whose file was replaced ends no move. `libvirt/replaced-local-disk.sh` is in `make test`; `libvirt/slow-last-look.sh` judges by time, so only `make findings` runs it. Slow storage under a written image still adds to the pause.

**A tester** of the fix ran `replaced-local-disk.sh`, `slow-last-look.sh` (a pause of 126 ms) and `swapped-in-move.sh` with `engine` and `fallback slow` once each, and they pass. Plain `fallback`, which swaps just before the precopy ends, showed the swap that is still open. The rest was only read.

**Neither later proof ends the rest.** [The library that holds QEMU to its images](bug-l6-guest-moved-onto-another-disk.md) is not in a source that libvirt has booted. [Comparing blocks](bug-f14-network-disk-of-the-same-name.md) would come after that source has opened the swapped paths, and would lengthen every domain's pause.
Renaming a running VM's images is outside the fault model.
