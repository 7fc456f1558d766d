# A link behind a policer

**Problem.** A policer drops what exceeds its rate, and has no queue. Behind one with a small bucket, a drain took three times the link's time.

The policers here are nftables' `limit rate over`, by packets, in the router between the hosts. With a bucket of a second, a drain took 0.98 of the link's time at 2 Gbit/s, and 1.08 at 100 Mbit/s. Those below have 2 to 12 ms.

**Cause.** TCP, and not the scheduler: sixteen bare CUBIC streams got 0.42 of 2 Gbit/s, and a drain 0.69. With no queue the RTT stays short, so each stream sends its window as a burst, and loses the end of it.
No later packet shows that loss, so the stream waits for its RTO of 200 ms. All sixteen soon wait at once.

**Choice.** Each connection's least RTO is 50 ms (`TCP_RTO_MIN_US`, since Linux 6.15). Older kernels are as before. These are single runs at a load of 70 to 230, with the least RTO set on the route. Cells give the drain over the link's time, and the longest pause.

| link | 200 ms | 50 ms | 20 ms |
| --- | --- | --- | --- |
| 2 Gbit/s, policed at the destination | 2.90; 0.22 s | 2.17; 0.21 s | 2.03; 0.10 s |
| The same: the link's use in mid-drain | 45% | 75% | 85% |
| 1 Gbit/s, policed at the source, to four hosts | 1.64; 1.12 s | 1.41; 0.14 s | 1.46; 0.14 s |
| 10 Mbit/s, policed at the destination | 1.98; 0.23 s | 2.26; 0.14 s | 1.80; 0.07 s |
| 20 Mbit/s with a queue, from four hosts | 1.36; 0.58 s | 1.19; 0.14 s | |
| 100 Mbit/s with a queue, from two hosts | 1.38; 0.02 s | 1.31; 0.04 s | |

20 ms is under the 40 ms for which a peer may delay an ACK, so it would send packets again on a sound link. The worse run at 10 Mbit/s kept its link full, and spent that on more rounds of precopy.

**Disks.** These policers are a `tbf` with room for two packets. Three domains with scattered writes, whose data needs 11 s of 100 Mbit/s, took 21 s, against 17.5 s with a queue, and 46 s before this and [the mirror's fix](bug-small-writes-on-a-slow-path.md).
Two with 256 MiB each, which need 4.5 s of 1 Gbit/s, took 16.6 s. Their first passes had 0.9 of the link, and the rest about 0.4. That was not traced; a mirror has only one connection.

**Not done.** Pacing to the policer's rate would end the losses, which are a tenth to two fifths of what is sent. It needs an estimate of that rate which no other loss can lower.
And a source behind its own policer takes each path for a slow one. At 100 Mbit/s to four hosts the planner then redirected 13 moves of 12 VMs, which cost 14% more bytes.

**Test.** `a_lost_packet_is_sent_again_sooner_than_by_default_where_linux_allows`, in `engine/src/net/socket.rs`.
