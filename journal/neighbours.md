# One guest against its neighbours

## The problem

The [sandbox](qemu-sandbox.md) kept an escaped guest from reading what was not its own. An audit of a9b7608 showed that it could still stop the others:
it hung the agent past `SIGKILL`, kept the next agent from starting, and left other customers' VMs paused. A guest that only suspended itself blocked a drain.
The tests load `crates/agent/tests/neighbours/escape.c` into the real QEMU as a plugin, so the attacker has exactly QEMU's rights.

## What a VMM can hold

The attack was a `write` to the log from a page that QEMU's own userfaultfd never filled. The kernel takes the inode's lock first, and other callers wait
for that lock uninterruptibly. So we listed everything that the agent and a VMM both touch.

| shared | what the agent did | now |
| --- | --- | --- |
| The log and the console | Punched holes, under the host's lock | A child process (`fallocate`) does that, once for each 256 KiB, and nobody waits for it. |
| The console, on a destination | Wrote the earlier output into it | The earlier output has a file that only the agent can reach. |
| The device state's file | Wrote and truncated it | It is only read, which takes no lock on a tmpfs. A destination gets a memfd that was written before QEMU had it. |
| The userfaultfd | Relied on `O_NONBLOCK`, which the VMM can clear | `RWF_NOWAIT`. Linux 6.9 lacks that, and keeps the old risk for that VM's own move. |
| The monitor | Waited up to 30 s for each VM at start-up, and `vm stop` waited its turn behind such calls | Start-up waits 1 s for all together. `vm stop` kills first. |
| `/proc/PID` | Exited if it found no userfaultfd or mapping there | The VMM gets placeholders, and is refused new moves. |
| The RAM file | Sets an attribute and punches holes | Unchanged. QEMU has no writable descriptor with which to hold its lock. |

| option for the log | why not |
| --- | --- |
| A thread in place of a child process | A thread in that wait keeps the agent from exiting, and so keeps its lock on `state_dir`. |
| A pipe, and a process for each VM that drains it | One more process that must outlive the agent, and a guest whose serial port blocks if it dies. It would not help QEMUs that are running already. |

That list protects only the agent. The same stall works on any lock that a system call takes before it touches its buffer: by our reading, `getdents` on a
directory of `/usr` would hang the host's next package upgrade. So the cause is removed too. QEMU only has to hold its userfaultfd, and a second seccomp filter
now refuses it every userfaultfd `ioctl`. Both are needed: a QEMU of a9b7608 has no such filter until it has moved.

**A VMM that hides its memory** could have been killed at start-up. But an agent that is short of descriptors looks the same, and would kill honest guests.
With placeholders the existing paths do the right thing: a source before its commit resumes, one after it serves pages from the RAM file, and a destination in postcopy fails.

## Shared images

QEMU's image locks are read locks on single bytes, so any reader can claim to be a writer.

| option | why not |
| --- | --- |
| Test for conflicts before the pause | The VM would stay unharmed, but could never move, and the attacker can lock just after the test. |
| `locking=off` alone | `qemu-img commit` could then rewrite a base image under running VMs. |
| **`locking=off`, and the agent takes a reader's locks on the descriptor that QEMU gets** | **Chosen.** Read locks never conflict, so this cannot be made to fail, and writers are still refused. |

The price is that a VM now boots from an image that a writer opened first.

## A suspended guest

We had assumed that saving a suspended guest would lose its run state, as it does for a halted one. QEMU has carried that state through a migration since 9.0, so the fix
was to delete a refusal. Waking the guest with `system_wakeup` would have changed what its owner asked for.
