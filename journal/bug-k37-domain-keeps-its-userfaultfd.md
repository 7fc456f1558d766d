# K37. A domain's QEMU keeps its userfaultfd for life

**Showed.** From the code. A guest that has taken QEMU over could use it to stall a system call, which helps to exploit races in the kernel. No such attack was run on a domain.

**Cause.** The agent injects the descriptor, and never closes it. libvirt's sandbox lets QEMU use it; decant's own does not.

**Test.** `known_issue_k37_…` in `memory/tests/process/inject.rs` shows that the descriptor stays in a small process after tracking has ended. It makes no whole move.

**Still open.** No fix was tried. A second injection could close it when the move ends.
