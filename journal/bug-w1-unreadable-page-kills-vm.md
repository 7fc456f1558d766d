# W1. One unreadable page, and decant killed a running VM

**Showed.** A page of anonymous RAM could not be read, as after a memory error. The move failed in its first round with "the VMM has exited", and decant then killed that VMM.

**Found by** the reviewer of the page path, in the review of 1d217ea.

**Cause.** Any failed `process_vm_readv` was called an exit. Nobody asked whether the process lived.

**Fix.** A failed read has an error of its own, with its place and its errno, and the VM stays. It is an exit only if the kernel says so: by the pidfd, a pending `SIGKILL`, or `ESRCH`.
Postcopy would meet a poisoned page only after the commit. So a host whose `HardwareCorrupted` is not zero reads every page before the move starts, and again before the pause if that figure has risen.
If it rises again before the commit, the source refuses to commit a move that may use postcopy, and the guest stays. To read every page then would lengthen the pause.

**Cost.** On such a host each move first reads its guest once. A guest with a poisoned page stays where it is.
The pause has one read of `/proc/meminfo`. An error in any memory of the host, between the last look and the commit, fails the move; `--postcopy never` gets a guest off a host that keeps having them.

**Test.** The `w1_` tests in `engine/tests/engine/regions/missing.rs`, and `checks/findings/pages/w1-unreadable.sh`.

**Still open.** A page that is poisoned after the commit, and before it was sent, is gone. The VM is then lost at the postcopy timeout, with that cause. `known_issue_w1_…` shows it.

**Second reader.** Ran `w1-unreadable.sh` again, which held, and added the test of what is still open.
The gap opens at the last look, just before the pause, and not at the commit: a page that was poisoned in the pause of a forced postcopy lost the VM too.
That is now closed, by the check at the commit. `w1_a_memory_error_in_the_pause_…` fails without it. It shows the engine a `/proc/meminfo` of its own: a test that really poisoned a page there died of its own `SIGBUS`, since it is also the VMM.

**Second reader, of that check.** It was only read. It refuses at the one point at which the guard's marker can, which the model check covers, and only an agent's first commit after its own pause.

**A tester,** with real agents and a `/proc/meminfo` whose figure rose in the pause: a domain that wrote its disk stayed and ran on each time, also with a page made unreadable there, with postcopy asked for late, or with its agent killed.
Of 80 moves of one of decant's own QEMUs under a figure that kept rising, 22 were refused, none of them with postcopy forbidden, and one copy ran after each. No real page was poisoned.

## What is left is stock libvirt's too

In `stock-faults.sh unreadable-page`, a page that has yet to be sent is made unreadable in a postcopy of `virsh migrate`. The source's QEMU crashes, with every page that the guest still lacks.
As in decant's own test, `PROT_NONE` stands for the poison: no real page was poisoned.

## Passing the poison on was tried

The page's only copy is gone, so the most that a fix can do is to give the guest that memory error on its destination. `UFFDIO_POISON` does so. A small program made the destination's calls on a huge-page tmpfs, with a stale copy of the page staged in the file:

| after the poison | result |
| --- | --- |
| A read through the guest's mapping: in postcopy, after `UFFDIO_UNREGISTER`, and under write-protection | `SIGBUS`, as wanted |
| `pread` of the file, as the next move's source makes it | **Succeeds, with the stale bytes** |
| `MADV_COLLAPSE` of its chunk | `EINVAL` |

The poison is a mark in one process's page table, and not in the file. So the next move would hand the guest a wrong page in silence, which is worse than a VM that is reported lost. It was not put into the engine.
A fix would also need a list of lost pages that goes with the VM, and a refusal by every host that does not know it. The call needs Linux 6.6.
