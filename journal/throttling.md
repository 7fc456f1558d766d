# Ending a move with postcopy forbidden

All figures here are single runs on a very busy machine (a load of 40 to 150 on 32 cores).

## The problem

With postcopy forbidden, the first release overshot its pause goal, gave up on 24 and 48 GiB guests that wrote more slowly than the link
sent, and had no answer to a guest that wrote faster.

## Why big guests stopped converging

Between two rounds the link is idle: the last pages are acknowledged, and all memory is surveyed, which took 8 to 15 ms at 32 GiB. The guest writes on, so rounds
stop shrinking at a length that grows with its size. And the old forecast divided what was left by the latest rate, idle time included. In a trace of
`hot-32g-never` that rate fell from 680,000 pages a second to 280,000 as the rounds shrank to 50 ms, so the forecast stopped falling too.

The forecast now uses the wire rate of the latest long round, unless the last round did better. It adds the handover, one and a half round trips, the last
scan at twice a survey's time, and the pages that the guest writes after the survey. A sparse 256 GiB guest's fixed part came to 140 to 165 ms. So it now gives up on a
goal of 50 ms and says why, where it used to pause for 127. Skipping holes in the scan would have let that one guest pass, but no full one.

## How to slow a guest

The signals chosen here broke guests' disks, and [a tracer that stops only the vCPUs](guests-disks.md) has replaced them and their failsafe.

It has to work for QEMU and for any process VMM, in slices of milliseconds, and end by itself when the agent is killed or frozen.

| mechanism | agent killed | agent frozen | also |
| --- | --- | --- | --- |
| cgroup `cpu.max` or freezer | Stays throttled | The same | Every VMM needs a cgroup of its own, and a delegated controller. |
| QEMU's auto-converge or dirty limit | Not tried | | QEMU only. The first needs QEMU's own RAM migration, the second KVM's dirty ring. |
| Synchronous write-protect faults | Writers block | The same | Would spare readers. But a userfaultfd is asynchronous or not for life. |
| `ptrace` | Runs on | Stays stopped | Every thread has to be traced. |
| The VMM's own pause and resume | Stays paused | The same | A late resume could undo the handover's pause. |
| Signals from a helper process | Runs on | Runs on | Unless the helper is killed too, as by `systemctl kill`. |
| Signals, and a pipe that signals when it closes | Runs on | **Stays stopped** | Built. |
| Signals, and a kernel timer that signals | **Stays stopped** | Runs on | Built. |
| **Signals, with both** (chosen) | Runs on | Runs on | |

The first six were ruled out on paper. The last three use `O_ASYNC` with `F_SETSIG`, by which the kernel sends `SIGCONT` to the VMM when one of our descriptors becomes
ready. `timerfd` does not support that, so the timer is a software perf event. Taking out either half makes a test in `vmm/tests/attach/throttle.rs` fail, as the table says.
Signals also cannot resume a guest that the handover has paused, since that is the VMM's own state.

The costs: the whole process stops, its readers and I/O threads too; and while a guest is throttled, an operator's own `SIGSTOP` does not stick.

### The slicing thread must be real-time

At first it had a nice value of -15, and at "99%" the guest still dirtied pages as fast as the link sent them. The guest's threads took the slicer's core as they woke.
A small program that sliced six spinning threads gave them these shares of the time, in two runs:

| asked for | 50% | 10% | 3% | 1% |
| --- | --- | --- | --- | --- |
| nice -15 | 26, 36 | 11, 21 | 8.4, 15 | 4.8, 4.8 |
| nice -15, a signal to each thread | 23, 36 | 13, 15 | 9.2, 14 | 3.5, 5.9 |
| **`SCHED_FIFO`** (chosen) | 47, 50 | 14, 7.2 | 6.2, 1.7 | 0.7, 0.7 |
| `SCHED_FIFO`, a signal to each thread | 34, 24 | 4.7, 1.5 | 0.9, 0.5 | 0.2, 0.2 |

We had guessed that the delay lay in the kernel's waking the main thread to start the stop. Signalling each thread did not help.

## How much

After each round the guest's speed is scaled by 0.7 over the round's waste (pages gone stale for each page sent), starting once the waste passes 0.9. No model
of the guest is needed, and one would have been wrong: the lab's guest catches up between slices, and in `overrun-never` rounds hardly shrank until it was
stopped for four fifths of the time. Getting there takes five rounds.

## The run-up

The throttle now [ends just after the request to pause](guests-disks.md#the-run-up-to-the-pause). With signals that was not possible.

Ending the throttle at first waited for the slicing thread, and the pause came only after that. The guest worked off its backlog flat out for 2 or 3 ms, and turned 1,151 missing pages into 7,411 before it was paused.
Now nothing is waited for between the last `SIGCONT` and the request to pause, and the forecast allows a millisecond of full speed. QEMU takes 4 ms to set up
its own migration before it stops the guest, so a throttled QEMU is sent `stop` first.

## Figures

| | pause, ms | worst second | most throttling |
| --- | --- | --- | --- |
| `overrun-never`, first version | 65 | 0.41 | 97% |
| With the real-time slicer | 53 | 0.45 | 91% |
| The last version, beside a chaos run and a build; it also stalled once for 148 ms | 29 | 0.23 | 92% |
| `hot-32g-never`, first version | 205 | 0.56 | 88% |
| With [merged claims](stalls.md) | 38 | 0.64 | 81% |
| The last version | 55 | 0.77 | 81% |

In those `hot-32g-never` runs the busy machine sent about 500,000 pages a second, of the link's 760,000, so the guest did outrun it.

With a 2 GiB KVM guest at 10 Gbit/s, decant took 3.3 s, paused for 64 ms and cost 0.76 s of work. QEMU's auto-converge took 9.4 s, paused for 87 ms and cost 0.74 s.
Both aimed at 50 ms. With `stop` sent first, three more runs of decant paused for 42, 47 and 68 ms.
