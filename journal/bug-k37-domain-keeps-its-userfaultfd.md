# K37. A domain's QEMU keeps its userfaultfd for life

**Showed.** From the code, and then with a small process that registered a page with the injected descriptor. A guest that has taken QEMU over could so stall a system call, which helps to exploit races in the kernel.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** The agent injects the descriptor, and never closes it. libvirt's sandbox lets QEMU use it; decant's own does not.

**Fix.** The injection first gives all of QEMU's threads a seccomp filter that refuses every `ioctl` on a userfaultfd, as decant's own sandbox does.
Closing it after the move was rejected. An escaped guest would `dup` it during a move, and a recovery needs it for as long as any record of that move is unfinished.

**Cost.** One more injected call, and a filter of eleven instructions for QEMU's life. QEMU can then take no background snapshot, which libvirt never asks for. Its own postcopy needs a userfaultfd only in a new QEMU.

**Test.** `k37_…` in `memory/tests/process/inject.rs`, and `a_sandboxed_qemu_runs_on_…` there, which finds the filter on each thread of a real QEMU wherever the agent was killed.

**Left open at first.** The kernel takes a filter only from a process with `no_new_privs`, which libvirt's sandbox sets. With `seccomp_sandbox = 0`, setting it would break QEMU's setuid helpers for good, so such a QEMU gets none: `known_issue_k37_…`.
Nor does one that an earlier release injected. A QEMU that was taken over before the injection can tamper with the filter, since the call runs in its memory.
Each has a `known_issue_k37_…` too. The first runs no old binary: it makes what that release left, a sandboxed process with a userfaultfd and no filter, and injects again. In the second, the process forbids itself `seccomp`.

**Second reader.** No fault found. A sandboxed QEMU 10.0 with the filter was dumped, saved to a file, and moved by its own postcopy; the QEMU that arrived was injected and moved so again. That was over QMP, without libvirt.
From reading: the filter would be fatal to a QEMU that is still receiving its own postcopy, but a source is injected only inside libvirt's migration job, which that postcopy excludes, and a destination is prepared without postcopy.
No other `ioctl` has that type. If a thread has other filters, the kernel installs nothing. The agent now logs each QEMU that gets no filter, that case too: `k37_a_process_that_takes_no_filter_is_logged`.

**Second reader, of that log.** Its test fails without it, and passed 5 times side by side.

**Second reader, of the two further open tests.** They have no clock, and failed for their stated reason in 5 runs of 5.

## A QEMU with no sandbox gets the filter too

The injection now sets `no_new_privs` first. That breaks no helper of libvirt's: its default sandbox forbids QEMU to start any program, so libvirt starts them itself. Only a setuid helper that is plugged in by QEMU's monitor afterwards would fail.
The test is `a_process_cannot_use_the_userfaultfd_that_it_keeps_with_or_without_a_sandbox`. The test of an earlier release went, since 39a7c91 has the filter. A QEMU with no sandbox that 39a7c91 injected has none until it next moves or starts.

## The filter missed 32-bit calls

A check of docs/security.md against the code found that the filter knew only the 64-bit number of `ioctl`. With `int 0x80`, a process with no sandbox still registered a page.
The filter now refuses every call of the two 32-bit ABIs. `nor_can_it_by_a_32_bit_system_call` fails without that. A QEMU that has the older filter keeps it until it next moves or starts.

## Still open: a QEMU that was taken over before the injection

**Tried.** The filter went in first, before `/dev/userfaultfd` was sent, and a process that took none was refused. That stopped the one which forbids itself `seccomp`.
It did not stop one that had started a second process with its memory and descriptors. That takes the filter, so nothing is amiss, and the other process uses the descriptor: `known_issue_k37_nor_can_a_process_that_it_started_…`.
That process has no sandbox. libvirt's forbids it to start another, but by reading it can still pass the descriptor over a socket. A filter binds threads, and a descriptor is not bound to them.
The refusal would also bar an honest QEMU whose threads have unlike filters, so it was taken out again.

`UFFD_USER_MODE_ONLY` was not tried. It could serve a source under asynchronous write-protection, but no destination, since KVM's faults come from the kernel.
