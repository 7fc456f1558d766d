# K26. A third party that locks a disk in the handover keeps the guest paused

**Showed.** From the code, and then with a third QEMU. Neither copy can resume until it lets go. The agent keeps trying, and `decant migration show` says why.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** The source gives up its disks' locks as it saves its state, and the destination takes them as it resumes. Nobody has them in between.

**Fix.** For the VMs that decant boots: the source [claims](bug-h11-reader-freezes-the-writer.md) its disks before it gives up their locks, and no agent boots a reader or a writer on a claimed image.

A libvirt domain lost that claim in its pause. Its images have `auto-read-only`, so QEMU closes the open file that has the claim as it gives up its locks. So when a domain's move begins, by the engine or by libvirt, a small process
opens each image that the domain writes, and holds a second claim until QEMU has exited, has closed that image, or has made it a backing file. It outlives the agent.

**Cost.** See H11. A boot on a disk that has a writer is refused after 2 s, where QEMU refused it at once. After a failed move a domain keeps one idle `decant-storage` process for each such image, which the next move reuses.

**Test.** `k26_no_vm_is_booted_…` and `known_issue_k26_…` in `vmm/tests/qemu/disks.rs`, and the three `k26_` tests in `vmm/src/disks/handover.rs`.

**Still open.** Any other program, such as `qemu-img` or a QEMU that libvirt starts. No safe fix is possible. Such a writer makes the same test as the destination's QEMU, which ignores only the locks of its own open file. So the gap can be closed in only two ways:

- The destination's open file takes the locks before the source gives them up. Then a source whose move fails cannot resume until the destination lets go, and one that is frozen or cut off never does. That breaks the third promise at any cut in the pause.
- QEMU runs with `locking=off`, and the agent takes the locks. Then nothing but decant keeps two copies from writing to one disk, and a peer of an earlier release could not resume at all.

A domain's second claim is for files only, and not for a block device.

**Second reader.** Found, with a QEMU that was started as libvirt does, that a domain loses its claim. The adapted tests assert what they did before.

**Second reader, of the second claim.** A dry run left such a process on each image of each domain that it asked about. It no longer does: `libvirt/claim-keepers.sh`, which also counts them through two cancelled moves and one that completes.
It also found the fault below.

**Second reader, of the dry run.** Read it, and found nothing. `claim-keepers.sh` passed 3 runs of 3.

**A backing file stayed claimed.** After a failed move, a snapshot left the claim on the old image, so no agent booted a reader on it until that domain had moved or stopped. The keeper asked only whether QEMU had the image open.
It now leaves out a descriptor whose locks forbid writes and allow none, as a backing file's do. A writer in its handover forbids nothing, so that claim stays. This costs one read of `fdinfo` every 250 ms.
`k26_after_a_failed_move_…` checks both for raw and qcow2 images, and failed before, as did `claim-keepers.sh snapshot`. That script now allows the keeper 60 s to end, not 5. A keeper that an earlier release started is as it was.

**Second reader, of the backing file.** No fault found. Under QEMU 10.0.13 and 11.1.4, 13 kinds of writable disk (raw, qcow2, LUKS, shareable, sliced, and behind filters) were stopped, migrated, saved, made inactive and resumed. None showed a backing file's locks after any step.
A read-only disk does, and is never claimed. Nor is a block device; that was only read. `claim-keepers.sh snapshot` passed 5 runs of 5, and fails at b335acc.

`libvirt/disturbed-disk.sh locked` shows what is still open in a domain's move, and is expected to fail. The guest runs again once the other program lets go.
