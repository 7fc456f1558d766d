# QH1, QH2. A client of its NBD server could end QEMU 7.2

The agent reads a running guest's disks through QEMU's NBD server: for a seed, and to compare a network disk. Both bugs came into 7.2.14 with the fix of CVE-2024-7409.

## QH1: a hang as the server stops

**Found by** [the soak of seeds](seeds-soak.md), once in about 230 moves: a guest and its QEMU hung for good as a move took over from a copy ahead.

**Cause.** `nbd-server-stop` waits for every client to close, in an event loop that does not run the clients which are still in their handshake. The move stopped the server just as the copy ahead was connecting.
A bare QEMU hangs every time: connect, read the greeting, and stop the server. It stays in `aio_poll` under `qmp_nbd_server_stop`, even after the client has gone. QEMU 10.0 does not hang.

**Wrong guess.** That requests in flight were the cause. QEMU closes a connection that is past its handshake safely.

**Fix.** No handshake is under way when the server stops (`storage/nbd_server.rs`):

- An agent holds a seeding's lock over each handshake, as it did over each command.
- A guard that steps in for a silent agent renames the server's socket, and then shuts that agent's connections. If the agent goes on, it cannot connect.
- One harmless command goes first, so that QEMU has seen each hang-up by then.

A `flock` across the processes would have needed no rename. But a frozen agent could hold it, and so keep its guard from resuming the guest.

**Test.** `files/stop-in-handshake.py`. The guard's part has no test of its own.

## QH2: an abort as a client hangs up

**Found by** reading the same function. No test had moved a disk with an I/O thread under 7.2.

**Cause.** The code that closes a client asserts that it is in the main thread, and runs in the disk's I/O thread. So every move of such a local disk killed its guest. 8.2.3 has the fix.

**Fix.** Before 8.2.3 the agent never connects to a disk that an I/O thread serves. To have the server hang up first would avoid the abort, but not when the agent dies.

| disk | then |
| --- | --- |
| Local | It is not seeded or copied ahead. The mirror copies all of it. |
| On the network, with its own thread | Nothing changes. It is compared only in the pause, when QEMU has given it to the main thread. |
| On the network, with its SCSI controller's thread | It is not compared, as a shareable disk is not. RBD's snapshot still proves it. |
| Local, with its controller's thread, and the destination runs 7.2 | That QEMU aborts when the mirror hangs up. The guest stayed, but now the move is refused first. |

**Test.** `libvirt/io-thread-disks.sh`. Both of its cases lost the guest without the fix.
