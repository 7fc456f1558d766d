# A domain's fixed costs

**The problem.** A domain waited 0.8 s for its first page and 0.2 s after its last, and paused for 41 ms. At 100 Gbit/s the wire needs under 3 s for a whole host, so those decide its drain.

**How we knew.** `DECANT_LOG=info,decant_libvirt=trace` logs each call to libvirt with its time. We merged that with the audit trail, QEMU's events (`virsh qemu-monitor-event`) and libvirtd's debug log, and cut a `perf` profile by the steps.

## The account

A KVM domain with 6 vCPUs, a shared qcow2 disk and a virtio card, under libvirt 11.3 and QEMU 10.0. Eight moves by each build, in turn: the median and the least, in ms.
**The machine's load was near 60 on 32 cores,** so the medians are inflated, and differences of a few ms are noise. The later build still had the early bar (below), which is in none of these steps.

| step | before | after | what changed |
| --- | --- | --- | --- |
| The disks' proof | 34; 24 | 27; 23 | |
| The offer | 10; 7 | 10; 6 | |
| Vetting, and the definition's probe | 18; 11 | 15; 10 | |
| Prepare | 508; 434 | **318; 266** | The monitor is read ahead. |
| Checks of the new QEMU, and its injection | 59; 45 | **41; 29** | `qemu -version`, 23 ms of CPU, runs beside Prepare, and once. |
| The source's Begin and checks | 45; 27 | 35; 28 | |
| Its injection, ROMs, guard and dirty log | 30; 19 | 29; 18 | |
| **From the order until the source dials** | **710; 619** (worst 931) | **478; 440** (735) | |
| The rest of Suspend, from QEMU's `STOP` | 4.4; 2.9 | 3.5; 1.3 | |
| Asking about nesting; the flush | 6.1; 2.8 | 3.5; 1.9 | The monitor, from the second move on. |
| Saving the devices | 10.0; 4.5 | 7.3; 3.4 | |
| Sending and loading them | 21.7; 11.9 | 23.1; 13.0 | |
| The commit | 1.1; 0.7 | 0.9; 0.6 | |
| Finish | 24.2; 12.5 | **9.4; 5.3** | The monitor. |
| The check of open files | 2.7; 1.7 | 2.9; 1.7 | Its helper has since been started beside Finish. |
| Resume, until `RESUME` | 0.9; 0.6 | 0.7; 0.6 | |
| **The pause** | **75; 47** (94) | **56; 41** (78) | |
| The probe again, and the definition | 8.5; 3.9 | 8.2; 4.8 | |
| Confirm, and the look at bitmaps before it | 213; 205 | 212; 208 | |
| Until `host drain` returns | 7.7; 5.7 | 7.5; 5.0 | |

With no disk and no card, four moves each: the set-up took 505 to 569 before and 342 to 523 after, Finish 10.1 and 4.9, and the pause 34 to 49 and 35 to 39.
**So a pause of 32 ms has not been shown.** Of Prepare, libvirt's own launch is about 45 ms and QEMU's start 80 or more.

## QEMU's monitor

QEMU reads its monitor one byte at a time, and for each byte GLib polls, reads, and writes twice to its own eventfd. In Prepare libvirt asks for 466 properties of the CPU, one by one, and no XML avoids that. In Finish it resets the migration's settings, in 1.2 KB.
The arriving QEMU preloads our library already. Those 466 commands alone, to QEMU 10.0, four runs in turn:

| | ms |
| --- | --- |
| Stock | 195 to 219 |
| Peek once, and answer the polls and reads from that copy | 119 to 135 |
| **And leave out the repeated writes to the eventfd** | **67 to 84** |

We had guessed at two system calls a byte, and `strace -c` showed the other two. What was left was GLib's loop: 140 ms of a Prepare of 311, by a profile on a busy machine.
So within one read the library now calls QEMU's own reader for each byte up to the next `}`. On that machine the 466 commands took **40 to 58 ms against 94 to 125,** in four runs each, in turn.
QEMU stops reading only at a command's end, but malformed JSON can end anywhere, and enough such ends would overflow its queue and abort it. So this lasts only as long as Prepare,
while libvirt alone has the monitor and there is no guest to lose. It therefore does nothing for the pause.

- The bytes are peeked at, and stay in the socket until QEMU has had them. So a QEMU that waits in any other way still sees them, and only loses the gain.
- *Return more than the one byte that QEMU asks for* would end the loop too, since its buffer happens to hold 4 KiB. It is a write past the length that was given. Not built.
- *Answer `qom-get` from a cache* would have libvirt's check of the guest's CPU check nothing. Not built.

## What made moves wait for each other

In a drain of twelve small domains, on a busy machine:

- **Confirm holds its domain's lock for 200 ms, and a list of domains waits for every lock.** Each move listed them twice as it ended: 86 lists on the source took 3.0 s, and ends waited up to 0.5 s for other moves' Confirms. It now asks about its own domain.
- **One lock covered all injections,** at 15 ms each. It is now one for each QEMU, as a rule.
- **The survey looked at every other domain five times a second during any move,** and at each event, which put a scan into every pause. A scan is a dozen calls a domain. It now waits until a move ends, or another domain changes.
- **An empty host had libvirt probe its emulators at its first event,** for 1.0 to 1.3 s beside its first Prepare. It now does so as the agent starts.

These four were not timed one by one.

## The bar, earlier

The bar goes up after the link has been cleared for the pause. Its four commands take 6 ms or more, in which every other move waits. So 82572f36 raised it at the end of precopy, which passed the model and the kills of either daemon.
But `agent-stays-down.sh STOP` failed: the guard leaves a *frozen* agent's move alone in precopy, so the bar stayed up. We had thought only of an agent that dies. It was taken out.

## Confirm

libvirt sends SIGTERM, and sleeps 200 ms before it first looks. Only a QEMU that has gone already avoids that. So a prototype (28b7db6c) copies QEMU's sockets, which hides its end from libvirt, kills it, and then calls Confirm. It was not timed. A small QEMU exits in 4 to 31 ms, so it would save at most 0.2 s.

It lost on safety. If the agent dies in between, libvirt sees a crash: it gives the shared disks to root, and ends the job with the definition still there. And a monitoring query that reaches the dead QEMU gets no answer and no end of file, so it holds the domain against Confirm.
Both are read from the code, and were not provoked. A drain pays the sleep once, since all but the last Confirm overlap other moves.

## Considered, and not built

| idea | would save | why not |
| --- | --- | --- |
| Pages into the RAM's file while libvirt prepares QEMU | All of Prepare, once a drain | A wrong machine type, ROM or image would fail after the precopy has begun, and the engine's destination would need a state with no VMM. The planner can hide every Prepare but the first. |
| The source's Begin beside Prepare | The source's set-up, once a drain | Each refusal would leave a job open and a userfaultfd in QEMU, and the controller does not tell a source of one. |
| Leave out the definition's probe | 3 ms each time | It keeps libvirt from [forgetting a guest](bug-l42-libvirt-forgets-an-arrived-guest.md). We had guessed that it cost far more. Its events did, through the survey. |
| Send the ROMs before the pause | About 5 ms of the pause, by a profile: mostly page faults in four copies of them | It needs a new message, which must survive a failover. It is the next thing to try. |
| Ask KVM about nesting beside the load | 1.5 ms of the pause | It needs another step between the save and the commit, in the handover's model. |

`virsh domjobabort` still does nothing to the engine's move. As we read libvirt, it sets a flag that only Perform looks at, and sends `migrate_cancel`, which a QEMU with no migration answers with no event.

## What to try next

- **For the pause:** send the ROMs during precopy. Sending and loading the state is its largest step.
- **For the drain:** see [where its link idles](a-drains-idle-time.md).

## A scan after each move

The end of each move made both agents look at all their other domains again, at a dozen calls each. Between the full scans, which still come every 5 s, they now look only at domains that are new, cannot move, or have had an event.
Only a full scan counts as the host's word on a rival copy. Thirty idle domains of 128 MiB were drained in turn, by a debug build on a machine with a load of 70 to 110:

| | libvirt's calls, all hosts | of which read XML | drain, s | longest pause, ms |
| --- | --- | --- | --- | --- |
| Every scan is full | 8,787, 8,625 | 2,724, 2,642 | 8.8, 7.6 | 335, 406 |
| **Partial scans** | 7,021, 7,591 | 1,810, 1,848 | 8.7, 12.3 | 969, 883 |

**It saves a sixth of the calls, and no time was shown.** The times are those of an overloaded machine, and the change has not been timed alone on a quiet one.
The source still opens over 30 connections to libvirtd for each move, and waited about as long for those as for Confirm. Look there next.

On a quiet machine, sixty small domains took 3.36 times the wire limit before this change. A profile, with tracing on, had the destinations use 70 CPU-seconds, half of it in libvirt and QEMU, which on their 8 cores is more than a ratio of 1.3 allows.
