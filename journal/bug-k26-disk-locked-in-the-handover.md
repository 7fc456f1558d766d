# K26. A third party that locks a disk in the handover keeps the guest paused

**Showed.** From the code, and then with a third QEMU. Neither copy can resume until it lets go. The agent keeps trying, and `decant migration show` says why.

**Cause.** The source gives up its disks' locks as it saves its state, and the destination takes them as it resumes. Nobody has them in between.

**Fix.** For the VMs that decant boots: the source [claims](bug-h11-reader-freezes-the-writer.md) its disks before it gives up their locks, and no agent boots a reader or a writer on a claimed image.

**Cost.** See H11. A boot on a disk that has a writer is refused after 2 s, where QEMU refused it at once.

**Test.** `k26_no_vm_is_booted_…` and `known_issue_k26_…` in `vmm/tests/qemu/disks.rs`, and `known_issue_k26_…` in `vmm/src/disks/handover.rs`.

**Still open.** Any other program, such as `qemu-img` or a QEMU that libvirt starts. No safe fix is possible. Such a writer makes the same test as the destination's QEMU, which ignores only the locks of its own open file. So the gap can be closed in only two ways:

- The destination's open file takes the locks before the source gives them up. Then a source whose move fails cannot resume until the destination lets go, and one that is frozen or cut off never does. That breaks the third promise at any cut in the pause.
- QEMU runs with `locking=off`, and the agent takes the locks. Then nothing but decant keeps two copies from writing to one disk, and a peer of an earlier release could not resume at all.

Nor does a libvirt domain keep its claim. Its images have `auto-read-only`, so QEMU closes the open file that has the claim as it gives up its locks. A copy of that file would keep those locks too, and the destination could not resume.
Not tried: a child process that opens the image itself, and holds the claim for the length of the move.

**Second reader.** Found, with a QEMU that was started as libvirt does, that a domain loses its claim. The adapted tests assert what they did before.
