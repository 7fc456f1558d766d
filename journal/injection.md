# Injecting a userfaultfd

## The problem

Tracking and postcopy both need a userfaultfd, which belongs to the address space that creates it. decant's own QEMUs make one in a preloaded library. A domain that is already running has none,
and restarting it is what we are here to avoid. Whatever we do to that QEMU, the agent may be killed in the middle of it.

## Options

| option | |
| --- | --- |
| Write a stub into QEMU, and run it | One stop instead of fifteen, but it changes code pages, which security modules forbid, and nobody would remove it. |
| Inject `userfaultfd(2)` | Refused to an unprivileged QEMU, unless the host allows it to every user. |
| **Send it `/dev/userfaultfd`, and inject the `ioctl`** | Seven calls, one of them for [a filter](bug-k37-domain-keeps-its-userfaultfd.md), through a `syscall; ret` that glibc has already. |

| against the agent's death | |
| --- | --- |
| Trace from a helper process | It can be killed too. |
| `PTRACE_O_EXITKILL` | Kills the VM. |
| **A signal frame on the thread's stack, which every call returns into** | The thread restores itself, as under CRIU. |

| against QEMU's seccomp filter | |
| --- | --- |
| Trust that it allows the calls | libvirt's does today. Another would kill the VM. |
| `PTRACE_O_SUSPEND_SECCOMP` | Overrides the host's policy, and ends when the tracer dies, perhaps just before a call that the filter kills for. |
| **Read the filters, and run them on each call first** | Twenty lines of classic BPF. An instruction that we do not know is a refusal. |

## What a first version got wrong

A prototype survived a kill at each of its 62 steps, with a QEMU as the judge. A victim that checks its own state (`tests/process/victim.c`) is stricter, and fails each of these when it is put back:

- A frame with only the x87 and SSE state, from which `rt_sigreturn` clears the upper halves of the vector registers. Ours has the whole `XSAVE` area, with the two magic numbers.
- `SS_DISABLE` in the frame, which takes the thread's signal stack away. Ours has flags that `sigaltstack` rejects, and `rt_sigreturn` ignores that error.
- Signals left unblocked. A handler's own system calls are then taken for ours.

Two more precautions come from reading the kernel, and **no test fails without the first**: the window is too short to hit.

- A tracer that has collected a signal's stop with `wait`, and then dies, loses the signal. We only peek, with `WNOWAIT`.
- `PTRACE_SETSIGMASK` does not make a thread look for pending signals, so it gets its mask back by a call of its own.

Tracing runs on a thread that ends with it. That lets go of a tracee which never stopped, or has died, for which `PTRACE_DETACH` fails.

## Finding it again

A killed agent can leave a userfaultfd that was never set up, and QEMU's own postcopy makes others. Ours is the one whose `fdinfo` shows exactly decant's features, which are asked for as the last step. So there is no record
that could be lost or be out of date. Leftovers are not adopted: one without features might belong to another process's memory.

## AppArmor

We expected libvirt's profile to refuse both the tracer and the device, since it names only libvirtd and has no rule for `/dev/userfaultfd`. On Debian's 6.12 it refuses neither: an unconfined tracer is not checked,
and nor is a descriptor that an unconfined process opened. [docs/security.md](../docs/security.md#injecting-a-userfaultfd) says what is left untested.
