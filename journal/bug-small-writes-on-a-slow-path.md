# R7-LM8. On a slow path each small write cost 64 KiB, and R7-LM5's rest

**Found by** an outside test of limits. Three like domains with 32 MiB of data each sent up to 772 MiB over 100 Mbit/s, and in one run three of four had not moved after 200 s.
Other guests stood still for up to 7 s in precopy, which was what remained of [R7-LM5](bug-export-beside-a-job-hangs-qemu.md).

**Cause.** Both are the mirror's buffer. QEMU [crashes](bug-di10-cancel-crashes-the-source.md) unless that holds all 16 requests, or only one chunk. decant chose by the path's rate, as it was known before the seeding.

| the rate was | buffer | harm |
| --- | --- | --- |
| Known, and low | One chunk of 64 KiB | A scattered write of 4 KiB cost sixteen times its size. The backlog grew that fast during the last pass too. |
| Unknown, as for a drain's first moves | 16 MiB | Each write of a guest that was slowed waited behind 16 MiB. |

**Fix.** The choice is made as the mirror starts, when the seeding has measured the path (`storage/mirror/buffer.rs`). On a slow path the seeding's bitmap is listed for it.
The two harms need opposite guests: 16 requests of 4 KiB delay nobody, and long writes waste no chunk. So a disk gets the full buffer, with small chunks, if large ones would have wasted a quarter of the path, and its 16 longest requests take under half a second.

| not chosen | why, by QEMU's `block/mirror.c`; none was built |
| --- | --- |
| One chunk of 4 KiB | The job would read 4 KiB at a time, and clear 4 KiB in a round trip. Beside a slowed guest's 16 writes it would hardly advance. |
| A full buffer, and the job's `speed` | The limit is checked between runs, and one run has up to 16 MiB. |
| A buffer of 1 MiB, and `on-error=stop` | A cancel still takes the way that crashes, and a guest can cause one by unplugging its disk. |
| A relay that stores 16 MiB, and answers all of it in a drain | It cannot tell a drain from a guest that waits for its write. |

**Gain.** On a busy machine, over 100 Mbit/s, with every block right:

| drain | before | after | the link's time for RAM and data |
| --- | --- | --- | --- |
| Three domains, each with 300 scattered writes of 4 KiB a second | 46 and 69 s; 491 and 458 MiB | 17.5 s; 163 MiB | 11 s |
| One domain at `--bandwidth 50mbit`, with 500 a second | 271 MiB, in 46 s of writes | 39 MiB | |
| Four domains that each write four times the link's rate: the longest stop | 1.4, 2.3, 2.7 and 6.9 s | 1.2 and 2.0 s, at a load of 250 | |

The last drain took 55 and 61 s, where its RAM and data need 15. The link was full: a guest that outpaces the passes has its data sent by two of them, and again by the mirror.

**What is left.** The buffer cannot change while the job runs. A guest that turns to small writes later still pays 64 KiB for each, until it is slowed. One that turns to long writes may wait for 16 MiB.
So may one whose seeding was too short to measure the path.

**Cost.** One more listing for each disk, on a slow path. It took 20 ms.

**Test.** `disks/small-writes-on-a-slow-path.sh` counts the bytes for each write: 12 KiB without the fix, and 4 with it. `disks/stands-still-in-precopy.sh` is R7-LM5's case.
