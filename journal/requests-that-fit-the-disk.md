# Requests that fit the disk

**Problem.** On an ext4, a drain of 8 GiB took 37 s, and virsh 24. Every earlier figure was from a tmpfs, where a request costs nothing.
`bench disks` now uses a real file system, and times a bare copy in the same run. On an otherwise idle virtual machine that copy takes 3.2 to 4.4 s, and not the 8.6 s of `dd`.

Three machines gave the figures below. *Quiet* is that one, with Linux 6.18 and both hosts on one virtio disk; each set of runs had another of its kind. *Busy* has the same kind of disk, Linux 7.3, and a load of 20 to 100.
*Throttled* is a loop device for each host on the busy one, under a cgroup's limits. No block was wrong in any run.

## What each change gained

| cause | change | measured on | before, s | after, s | the storage, s |
| --- | --- | --- | --- | --- | --- |
| A frame is one request, and had 200 us of the path's rate. So a disk with few IOPS got 64 KiB at a time, which kept that rate low. | Requests grow to 512 KiB while either disk is busy two thirds of the time (`request_size.rs`). | Quiet, 8 GiB | 32.5, 38.6, 42.1 | 11.8, 14.4, 18.4; virsh 19.8 | 3.2 to 4.4 |
| | | Throttled to 500 IOPS and 200 MB/s at one end, 512 MiB | 14.0, with the first try below | 3.8 at either end, of which 1 is fixed | 2.6 |
| A copy ahead of qcow2 read the header and two tables before and after each span. Its passes hardly gained on the guest's writes. | One look after each batch, and threads share their readings (`tables.rs`). | Throttled to 3,600 IOPS and 1 GB/s, XFS, the comparison of 2 GiB | 32.0 | 3.9; raw 2.8 | 2.1 |
| Suspected: on ext4, a direct `pwrite` into a hole holds the file's lock until the disk answers. | Writes go by Linux AIO (`aio.rs`), and a busy source reads for every stream that has room. | Quiet, 8 GiB | 11.8, 14.4, 18.4 | **16.4, 23.3**, on another machine | 3.2 to 4.1 |
| | | Quiet, `fio` with 16 writes of 512 KiB | 1.35 GB/s | 2.0 GB/s | |
| A request had a segment for each page. This virtio disk has no indirect descriptors, so its queue holds 254 segments: two requests. | Requests of 64 KiB and over are copied through huge pages, except on a tmpfs (`huge_pages.rs`). | Busy, 3 GiB | 3.8, 4.0 | 3.0, 3.3 | 2.2 to 2.4 |
| | | Busy, `fio` | 2.4 to 2.6 GB/s | 2.8 to 3.6 GB/s | |
| `cat` read a base by the disk's readahead. | `dd`, 4 MiB at a time | Throttled, the reading alone, 1 GiB | 1.1, in 4,085 requests | 0.9, in 859 | |

The first change also cut the CPU time on the quiet machine from 6.1 to 2.0 s a GiB.

## What it costs

- Up to 64 MiB of huge pages for each agent while it has an image open, and one more copy of each large request.
- One AIO context for each thread that has written at once, for the agent's life. Without one, it is a plain `pwrite`.
- With no job held, a cluster's place may now be up to 100 ms old when its batch is read. It is still checked afterwards. To fool that takes two internal snapshots, a deletion and the guest's writes, all between the two looks.
- A deeper queue delays a guest on the same disk. In the comparison on the quiet machine it kept 87% of its writes before the third change, and 83% after. On the throttled disks it kept over 99%.

## Wrong guesses

- **Large frames whenever the link is not the limit.** A throttled disk answers in bursts, each of which fills the sockets. So the link seemed full just when a batch was cut, and the drain still took 14 s.
- **The lock is what is left.** The drain did not gain, probably since the disk's queue held only two requests anyway. The sign was there: the comparison, which writes nothing, was as slow as the copy, at 11.6 s against 3.6.
  **So AIO's gain is unproven.** Its only evidence is `fio`'s, whose two runs also wrote in different orders. A test of writes in flight, on Debian's 6.12, passed with a plain `pwrite` too, and was dropped. Time the drain without it, and remove it if that is as fast.
- **The busy machine would show the collapse.** Its jitter made the frames three times as long, and its kernel let 8 threads write into holes together.
- **`fallocate` ahead,** as the bare copy does, was not built. It would fill the holes that zeros leave, and Linux 6.1 is thought to lock for such writes too.

## What is left

- The set-up and the end of a move take about 1 s, which alone is over a quarter of the quiet disk's time for 8 GiB.
- The huge pages were not timed alone on the quiet machine. There, runs also fell to a third of their rate for seconds on end, with and without AIO, and the cause was not found.
- A base's SHA-256 takes one core, at 1.7 GB/s.
- A thin qcow2 disk of 4 TiB with 8,192 scattered clusters now arrives as a file of its own length. Its move took 30 s at a load of 200: 7 s for the offer, 11 s for QEMU to list 67 million entries, and 9 s to send.
  The agent now passes over empty entries at once, which was not timed. QEMU's list remains.
