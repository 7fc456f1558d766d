# Thirty hosts into one slow link

**Found by** an outside test of limits. With 64 streams each, they had not drained after nine times the link's time, and orders to the destination timed out.

**Cause.** A destination takes eight moves, or 24 from sources whose links would otherwise idle. Every source with no move is such a one, so a destination got 24 whatever its link.
At 300 Mbit/s each had 12 Mbit/s, which its streams overran. They stalled, and were replaced. Each move also costs a handshake and a thread for each stream, and readings of all its sockets, however little it sends.
With all hosts on one machine those took its cores. At a load of 150, 34 of 84 moves then failed as silent, and their backoff left the link idle for 8 s. With cores to spare, none failed.

**Fix.** Four hosts may send to one at once, and more only while each would get 100 Mbit/s (`planner/starts.rs`). A host that is sending keeps its place, so hosts are drained one after another. One that does not answer holds no place.

| not chosen | why |
| --- | --- |
| Eight moves, always | Eight hosts with 1 Gbit/s would leave most of 25 Gbit/s idle. |
| More sources only while the link is not full | No report says that it is. |

**Gain.** 30 hosts with two VMs of 8 MiB each, 64 streams, and 300 Mbit/s, where the link needs 13.4 s. The drain had priority on 24 cores of a busy machine.

| | drain, s | on the wire, MiB | streams replaced | the destination's threads, and MiB | CPU-s of all hosts |
| --- | --- | --- | --- | --- | --- |
| Before | 21.0, 20.2 | 771, 773 | 851, 727 | 2,425 and 793; 2,337 and 700 | 163, 144 |
| After | 15.9 | 610 | 461 | 939 and 317 | 71 |

**Cost.** Four hosts whose moves are limited to a trickle by `--bandwidth` keep a drain's moves off that destination until one has ended.

**Not reproduced.** The same test saw 24 busy domains from two hosts use 0.6 of 100 Mbit/s. Before this fix, 24 busy VMs of 16 MiB kept such a link full from the eighth second on, and took 48 s for 523 MiB.
After it, 24 busy domains used 0.89 to 0.97 of it from the sixth second on, and took 39 s for 386 MiB on the wire. The fix does nothing for two hosts, so that test's machine was probably the limit.

**Test.** `only_a_few_hosts_send_into_one_slow_link_at_once`, in `planner/tests.rs`.
