# K26. A third party that locks a disk in the handover keeps the guest paused

**Showed.** From the code, and then with a third QEMU. Neither copy can resume until it lets go. The agent keeps trying, and `decant migration show` says why.

**Cause.** The source gives up its disks' locks as it saves its state, and the destination takes them as it resumes. Nobody has them in between.

**Test.** `known_issue_k26_…` in `vmm/tests/qemu/disks.rs`. [H11](bug-h11-reader-freezes-the-writer.md) is the same with a reader.

**Still open.** No fix is known, and none was tried: QEMU cannot pass a lock from one host to another.
