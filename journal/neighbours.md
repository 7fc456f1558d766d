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

A Linux guest moved both ways between this release and a9b7608 with its console whole, also after an upgrade under its QEMU. After a downgrade under a QEMU that has arrived,
the console starts again from that arrival, since a9b7608 does not know the second file.

That list protects only the agent. The same stall works on any lock that a system call takes before it touches its buffer: by our reading, `getdents` on a
directory of `/usr` would hang the host's next package upgrade. So the cause is removed too. QEMU only has to hold its userfaultfd, and a second seccomp filter
now refuses it every userfaultfd `ioctl`. Both are needed: a QEMU of a9b7608 has no such filter until it has moved.

**A VMM that hides its memory** could have been killed at start-up. But an agent that is short of descriptors looks the same, and would kill honest guests.
With placeholders the existing paths do the right thing: a source before its commit resumes, which is tested. By our reading, one after it serves pages from the RAM file, and a destination in postcopy fails.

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

## Cgroups

| where a VMM's cgroup goes | why not |
| --- | --- |
| Below the agent's unit, with `Delegate=yes` | Under v2 a cgroup with limited children can have no processes, so systemd could not put a restarted agent back into its unit while VMMs run. `DelegateSubgroup=` solves that, but Debian 12's systemd lacks it. (By reading.) |
| A scope for each VMM, through systemd | A second mechanism for hosts without systemd, and a call to D-Bus in every launch. |
| Below the agent's own cgroup, unasked | Fails under v2 for the same reason. Under v1 it would write to a cgroup that belongs to someone else, and every lab run that is killed would leave cgroups behind. |
| **Below a `parent` that the configuration names** | **Chosen.** The package names `/decant`. It is outside the agent's unit, so restarts do not touch it. An upgraded host has to add the table, and is told so. |

- **Memory.** A page of the tmpfs is charged to whoever touches it first: the VMM of a guest that booted here, the agent for one that arrived. An 8 GiB guest was charged
  8.04 GiB on its source and 9 MiB on its destination. The limit has to allow for the first case, so in the second an attacker can take its RAM's size once more.
  Lowering the limit by what the agent was charged would kill an honest guest whose pages were swapped out and charged anew, so we left that.
- **CPU.** A weight alone never slows anyone, but lets an attacker have every idle core. A cap at the number of vCPUs would throttle honest I/O. So there are both, with a generous cap.
  Eight spinning threads in a QEMU with one vCPU took 8.0 cores without it and 4.2 with it, over 2 s.
- **A refused limit** is a warning. Refusing the VM would turn a host's misconfiguration into a blocked drain.

With the default limits, under v1, five of the lab's tests with QEMU and process guests passed. Of the 13 VMMs that were left to inspect after those and three runs of `hot.toml`, none had met
its memory limit or been throttled, and the most tasks were 42. `hot.toml` drained in 4.2, 5.6 and 6.8 s with limits and 5.0, 5.5 and 5.9 s without, alternating, in a development build on a busy
machine. A launch took a median of 46 ms with limits and 59 ms without (21 each). Both differences are noise.

Debian's kernel has no v1 memory controller, so `make test` covers memory only under v2; under v1 the same attack was run by hand, with the same result.
The package's `/decant` has not been tried beside a running systemd.
