# The lab's links: harm packets, never proxy a connection

## The problem

A workload can throttle, delay, cut, reset, slow or corrupt a host's link or one stream on it. The engine paces itself by what
it measures of the path, so the path has to be honest, and 25 Gbit/s has to be reachable. The kernel that we develop on has
`tbf`, `ifb`, `u32` and nftables, but no `netem`.

## Options

| option | for | against |
| --- | --- | --- |
| A TCP proxy between agents | Every fault is a few lines. | It acknowledges data itself, so the sender sees no delay, no loss and a queue that no real path has. Not built. |
| A bridge | The obvious stand-in for a switch. | A packet that comes back from user space confuses its learning, and 400 ports flood. Not built. |
| **A router, with a filter or table for each fault** | Packets stay in the kernel. Faults overlap, and heal one by one. | Delay and corruption need something more. |

A cut is an nftables table and a reset is `ss -K`. A slow stream is redirected through an `ifb` with its own `tbf`: replacing the
link's `tbf` by `htb` would have changed the path of every other stream as well.

Delay and corruption take a detour through a TUN device with its offloads on. Packets of up to 64 KiB pass whole, and their
checksum is still to be computed, so a flipped bit reaches the application. The bit is chosen by sequence number and flipped in
every packet that carries it; otherwise a loss and a retransmission would mend it unseen. nftables could flip a bit too, but
not at a chosen place in the stream.

## Figures

All on a 32-core machine with a load of 25 to 35 from other work. `iperf3`, 16 streams, 25 Gbit/s links, two runs:

| path | Gbit/s |
| --- | --- |
| No delay (four runs) | 23.5 to 24.8 |
| 0.5 ms each way, detour with one queue | 14.5, 15.3 |
| The same with four queues | 10.9, 12.0 |

That said to throw the four queues away, and it was wrong, probably because this `iperf3` has one thread. With real agents
moving 2 GiB, `wire_ratio` in three alternating runs was:

| path | `wire_ratio` |
| --- | --- |
| No delay | 1.18, 1.33, 1.27 |
| 0.5 ms each way, one queue | 2.03, 2.17, 2.02 |
| The same with four queues | 1.25, 1.52, 1.56 |

So the four queues stayed. **At 25 Gbit/s with `delay_ms`, some of `wire_ratio` may still be the lab's.**

## Warm memory

Where free memory goes back to a hypervisor, the lab keeps a touched reserve and frees it just ahead of the destinations. We
expected it to matter a lot. On `quiet.toml`, alternating, `wire_ratio` was 1.12, 1.13, 1.10 with `--cold` and 1.12, 1.11, 1.13
with the reserve; CPU-s a GiB were 3.3, 2.9, 3.9 and 2.8, 2.8, 3.0. Those runs came back to back on a busy machine, so little
memory had lain free for long. It stays, for runs on memory that has: in one such, touching 16 GiB for guest and reserve took
23 s, against 2 s in the run straight after.
