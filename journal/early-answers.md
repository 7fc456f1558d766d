# The relay answers a mirror's writes early

## The problem

QEMU's mirror keeps 16 requests in flight. At an RTT of 4 ms that is under 4,000 writes a second, so a database with 5,000 outpaced it, and was made to wait for each copy.

## The decision

The source's agent follows the NBD stream, and answers each write, zero write and discard itself, as a disk with a write-back cache does. It stores nothing, and the destination needs no change.
`protocol/write_back` has the rules, with no I/O. Its property test runs a client that behaves as QEMU does against a server that keeps no order, and fails under each planted bug.
The lab catches `FlushAnsweredEarly` and `FailedWriteForgotten` in real moves too. It does not catch `FlushPassesWrites` or `OverlapsUnordered`, since QEMU's server seldom reorders.

| question | options | choice |
| --- | --- | --- |
| The bound | 32 MiB, as in a prototype; a window | A window. The last flush falls in the pause, and 32 MiB of 8 KiB writes take a disk that does 200 a second 20 s. The window grows while real answers come within 10 ms and twice the quickest, and shrinks otherwise. In the model, that slow disk's flush waits only for QEMU's own 16. |
| A late answer | Shrink the window by that write; by half of it | Half. The first emptied the window at each overshoot, and used 88% of a server at an RTT of 4 ms. The second uses over 95%. |
| A write that does not fit | Stop reading; pass it on unanswered | Pass it on, and answer it once there is room. QEMU's 16 then hold it back, and a write that is larger than the window still goes. |
| A lost write | End the stream; close the move's relay | The relay, and the move fails. QEMU's client connects again if it can, and its next flush would succeed. |
| Which streams | Any that begins as NBD does; those that the VMM asks for | The second. libvirt's own copy, beside QEMU's stream, is left alone. |

Three things must not take an early answer for a real one:

- **A job that is paused** has no request in flight, but the relay has. The seed's last pass goes by other connections, so it first waits for the real answers.
- **A mirror that has caught up** may have writes that its destination has not answered. It does not count as in step after 1 s of that, and the move fails after 15 s.
- **An export that takes no flush** gets none from QEMU, so nothing would wait. It gets no early answers.

## What it gains

`decant-lab bench disks --only writer --size-gib 1 --cores 0`: 5,000 writes of 8 KiB a second, at an RTT of 4 ms, with the disk seeded and 4 KiB chunks. Three runs each, in turn, in a build for tests, on 32 cores with a load of 50 to 65.

| | drain, s | bytes, of the data | writes kept | pause, ms |
| --- | --- | --- | --- | --- |
| Real answers | 18.3, 18.8, 17.7 | 1.31, 1.31, 1.30 | 51%, 51%, 51% | 226, 209, 347 |
| Early answers | 3.1, 3.3, 3.5 | 1.07, 1.07, 1.07 | 83%, 71%, 80% | 147, 248, 188 |

## The buffers

The destination's socket to its QEMU has 2 MiB, where Linux gives 208 KiB. That matters only when the mirror copies a whole disk, as from a host of 0.3.0, or while QEMU's NBD server is busy.
2 GiB at 25 Gbit/s, in single runs on that busy machine, so only a hint:

| | the copy, s | CPU-s a GiB |
| --- | --- | --- |
| Before | 4.0 | 5.0 |
| The buffer | 3.6 | 4.4 |
| And early answers | 2.4 | 3.4 |

A study had also found that 46% of the destination's QEMU's time is page faults, since glibc unmaps each request's buffer. `mallopt` ends that, but libvirt starts that QEMU, and nothing of ours is in it.
It would take an environment variable in the domain's XML, which taints the domain and outlasts the move. The seed now carries the bulk past that QEMU, so this was left.
