# Comparing fairly: old builds, and QEMU

Three things tilted the lab's comparisons. All the runs here were on a machine with far more busy threads than cores, so they show only large effects.

## The links reordered packets

A veth receives a packet on the CPU that sent it, and `tbf` sends from many. A study found that this alone caused retransmissions of 3 to 4% of a drain's bytes, and that
RPS ended them. So every link now has RPS at both ends, for every contender. Without it, a test's one connection is received on all 32 CPUs in turn.

The choice was which CPUs receive. Steering to all of them would hand an agent with `cores = 4` free help from the guests' cores, which a full host does not have.
So a host receives on its agent's cores, and only the router on the rest.

RPS has two prices. A packet's receive path now runs on any core, so most of it is missing from the CPU figures, for all contenders alike. And one flow may pass another,
as behind a real NIC, so the test that the jitter detour keeps *all* packets in order runs with RPS off. We could not tell whether the extra wake-ups lengthen faults:
`fault-storm`'s p99 was 687, 1,119 and 1,503 us with RPS, and 607, 895 and 1,759 without.

## QEMU's destination started before the clock

decant's time included starting a QEMU and allocating its RAM, and QEMU's did not. Now both are inside the clock, and the start is also shown apart. That left the question
of which way of allocating is best for QEMU. For the quiet guest at 2 GiB, 100 Gbit/s, multifd and plain TCP, in alternating runs:

| QEMU's destination | time, s | of which start |
| --- | --- | --- |
| **Allocates as the pages come** | 0.33, 0.40 | 0.07, 0.08 |
| Allocates first, on 8 threads (`--prealloc`) | 0.40, 0.58 | 0.12, 0.20 |

The first is the default. The second stays as an option, because its time less its start is the old measure.

## decant's TLS was set against QEMU's plain TCP

Every mover now runs both ways. Our first QEMU with TLS took up to 1.4 s to start, and used 4.9 CPU-s a GiB on a quiet guest. That was our mistake: without a `dh-params.pem`
a QEMU server generates Diffie-Hellman parameters as it starts. With the standard ones it starts in 0.1 s.

## The reading guest

Real guests read far more pages than they write, and under KVM decant's tracking makes reads fault where QEMU's does not. A guest with a tenth of the writes and as many
accesses as `hot` would have had enough idle time to hide those faults, which would flatter decant. So the reading guest keeps all of `hot`'s writes and adds ten reads to each.
It reads two words of a page, since checking whole pages would leave it no time for its writes.
