# QEMU's device state, its disk locks and the pause

## The problem

Everything but RAM has to cross inside the pause, through QEMU's own migration with `x-ignore-shared`. The state is only 320 KB, but the first
moves paused for 24 to 34 ms (once for 533, on a machine whose disk was busy; we suspect the flush).

## When to stop the guest

The obvious order is `stop`, then `migrate`. But QEMU's migration has a set-up that does not need a stopped guest. With the KVM guest
(6 vCPUs, 2 GB/s), from the `STOP` event until the state is written, medians:

| order | 8 GiB, busy machine | 4 GiB |
| --- | --- | --- |
| `stop`, then `migrate` | 5.8 ms | 4.5 ms |
| `migrate`, which stops the guest itself (**chosen**) | 3.0 ms | 2.2 ms |

The price: the pause that the engine reports for a QEMU includes 4 ms or so in which the guest still ran. `make bench` uses QEMU's events.
It also means that `resume` must first cancel any migration that a dead agent left going, or that would stop the guest again.

## Loading

Loading is the larger part: 9 to 10 ms of a pause of 18 to 21, in a trace of two real moves. With all of RAM present:

| machine | load |
| --- | --- |
| Q35 as it comes | 6.1 ms |
| Without the vAPIC option ROM (**chosen**) | 5.0 ms |
| Also without SATA, SMBus, the keyboard controller and vmport | 4.5 ms |

The ROM helps only 32-bit Windows, and its state reads guest memory as it loads: into empty RAM, the load failed outright. The other devices are
not worth surprising a guest for. We found no single large cost in the rest, so a QEMU's pause will stay well above a process guest's.

## Who takes the disks' locks, and when

| option | |
| --- | --- |
| The destination, as it loads | A lock that cannot be had would leave the VM on the source. But after an abort the source could not resume until the destination let go, and the destination may be cut off. That breaks promise 3. |
| The destination, as it resumes (**chosen**) | The source can always take the locks back alone. If a third party takes one in between, the guest waits, paused. |

The locks also stand behind promise 6: the test has the wrong copy try to resume, on each side, and it cannot.

## Wrong guesses

- That `qemu64` is a CPU model that every KVM can run. With `enforce`, ours refuses it, lacking SSE3. We kept `enforce`, since dropping a feature under a moving guest is worse, and the KVM guest uses `host`.
- That QEMU could say whether its guest has ever run. "Paused" is all that it says, so the adapter writes a marker before `cont`, and errs towards yes.
- That the first fault test to fail would be QEMU's doing. It was the controller's: when a destination rebooted in precopy, it called the move "in doubt" for a moment, though the source was answering and had committed nothing.
