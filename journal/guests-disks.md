# A move must not harm the guest's disks

All figures are from a very busy machine, with a load of 40 to 190 on its 32 cores.

## The problem

Two mechanisms met QEMU's storage badly ([D1 to D5](second-findings.md#the-guests-disks-and-the-throttle)).

- [The throttle](throttling.md) sent `SIGSTOP` to the whole VMM, which interrupts its I/O threads too. FUSE may answer that with `EINTR`. One failed
  flush broke a `writeback` disk for good, and a write that took longer than the guest ran between two stops never ended.
- [The wait for direct reads](direct-io.md) was QEMU's drain. That also waits for writes and flushes, and holds the big QEMU lock meanwhile. So each slow flush
  froze the guest, and a hung read froze it for as long as it hung.

## Slowing only the vCPUs

It has to serve a QEMU that libvirt launched, so there is no preloaded library. And the guest must run on if the agent dies or freezes.

| mechanism | agent killed | agent frozen | also |
| --- | --- | --- | --- |
| Refuse to throttle a guest with a disk on FUSE | | | We cannot list the storage that minds an interrupt. |
| A signal to each vCPU, whose handler sleeps | Runs on | Runs on | Needs code in QEMU, whose vCPU threads block signals. |
| A threaded cgroup, with `cpu.max` or the freezer | Stays slowed | The same | libvirt owns those cgroups. |
| `ptrace` from a thread of the agent | Runs on | **Stays stopped** | `SIGCONT` does not end a ptrace stop, so the old failsafe cannot help. |
| **`ptrace` from a process of its own** (chosen) | Runs on | Runs on | Needs only the threads' ids, which `query-cpus-fast` gives. |

Only the last was built; the others were ruled out on paper. The agent asks the tracer for one slice at a time, so no lease or heartbeat is needed. If the tracer is
frozen too, its own POSIX timer sends it `SIGKILL`, and the kernel detaches. That replaced the failsafe, its `perf_event_open` and its `unsafe`.

The tracer attaches for each slice, and detaches after it. A thread that stayed traced would stop at every signal, such as QEMU's kick of a vCPU.
It is 80 lines of C, embedded and run from a memfd. A fork of the agent would copy its page tables and hold its sockets open, and a subcommand would not exist in other programs that use the crate.

A VMM that speaks the attach protocol names its vCPU threads. One that names none is not throttled, and the status says why.

### The run-up to the pause

At first the throttle still ended just before the request to pause, as it had to when it stopped the whole process. We expected the same pauses as before, and they were a little longer; we did not find out why.
But the thread that takes the request is no longer stopped, so the throttle can now outlast the request by 1 ms, and the vCPUs no longer dirty pages at full speed while that thread wakes.
`overrun-never` cut to 768 MiB, 14 runs of each in turn:

| | median pause, ms | runs over the goal of 50 | longest |
| --- | --- | --- | --- |
| `SIGSTOP` (a9b7608) | 37 | 4 | 64 |
| The tracer, ended before the request (a1b2f52) | 44 | 3 | 57 |
| **The tracer, ended 1 ms after it** (chosen) | 36 | 1 | 52 |

Cut to 6 GiB, with the same 2 GiB of hot memory:

| | runs | pause, ms | worst second | lost work, s |
| --- | --- | --- | --- | --- |
| a9b7608 | 9 | 16-50 | 0.28-0.48 | 3.2-3.9 |
| a1b2f52 | 10 | 22-116, three over 50 | 0.39-0.51 | 3.3-4.5 |
| Chosen | 4 | 19-35 | 0.44-0.49 | 3.5-3.8 |

### Lifting it

The throttle is lifted when the move has sent nothing for 100 ms and two RTTs: another move has the link, the link is cut, or a disk is slow. We did not lift it at once,
since each handover of another move holds the link for a moment, and a guest that is 90% throttled would undo a round's gain in that time. That was reasoned, not measured.

## Waiting only for reads

| option | slow flush | hung read | also |
| --- | --- | --- | --- |
| QEMU's drain, shared by all who wait | Freezes the guest | Freezes the guest | Kept for `aio = "native"`. |
| No wait on file systems known to copy through the page cache | Freezes it on FUSE, and with `cache = "none"` | The same | A wrong entry in the list corrupts memory. |
| The preloaded library touches each buffer after `pread` | No wait | No wait | Not for a QEMU that we did not launch. |
| The virtqueues' counters, by QMP | | | Requests complete out of order, so the counts prove nothing while a queue is busy. |
| **Watch QEMU's threads in `/proc`** (chosen) | No wait | Only the move waits | Needs `aio = "threads"`. |

With `aio=threads` each read is a `pread` on a thread. A thread is done with any earlier read once it is seen asleep outside a read, or its count of completed
calls has risen. The second rule keeps a thread that reads without a break from holding the wait up.

With a guest that flushes without a break, at 1 s a flush, a move of 1 GiB at 2 Gbit/s took 6.8 to 19.6 s, with 3 to 16 stalls of up to 1.1 s. Two moves now took 4.5 and 4.6 s,
with no stall over 25 ms before the pause. The pause itself still waits for a flush, and took 0.6 s.

### The price

Requests to Linux AIO cannot be seen from outside, and `cache = "none"` used to imply AIO. Reads of 4 KiB with `qemu-img bench`, three runs each:

| | one at a time, µs each | 32 at a time, thousands a second | CPU µs a read, 32 at a time |
| --- | --- | --- | --- |
| `native` | 67-76 | 84-96 | 6-7 |
| `threads` | 132-162 | 32-65 | 49-64 |

That is a real cost on fast storage, and is paid all the time. We still made `threads` the default, as QEMU and libvirt do, since the default should be the setting with which
a move cannot freeze a running guest. An operator who needs the speed sets `aio = "native"`, and gets the drain.

## One barrier, and a move that ends

Whoever has protected pages takes a ticket from `source/disk_barrier.rs`. One thread calls the VMM for all tickets, so nothing else can get stuck there, and the driver
sees how long the call has lasted: after 2 s it shows a stall on the disks, and after 10 s it ends the move. A guest that the attempt never paused is not resumed. If one was,
and its VMM does not answer for 2 s, the outcome is told first and the resume goes on being tried.

## What is left

- The pause flushes the disks. So a write or a flush that hangs at that moment freezes the guest until the storage returns, as with QEMU's own migration. The move fails after 30 s, and names the disks.
- A device model that does its I/O on the vCPU's thread, as IDE can with Linux AIO, could still be interrupted. decant launches only virtio-blk.
- For a QEMU that decant did not launch, the command line does not tell how hot-plugged disks are read, and network disks such as RBD use no `pread`. Those need the drain.
- Once, at a load of about 50, the lab's emulated Linux hung as it booted, before any move, with `mke2fs` blocked and its kernel reporting that a CPU's timer had stopped. The cause is not known.
  We suspected the new `aio`, but 132 boots of a bare QEMU with `threads`, and 134 with `native`, all got past that point.
