# Seeding a disk's copy

## The problem

[QEMU's mirror](mirror.md) moved one disk at 2 to 5 Gbit/s, whatever the link. Four threads in a row handed each other 208 KiB, and the slowest was the destination's main loop.
Each write of 8 KiB cost 64 KiB, so an ordinary database outran it. It read all of an image with preallocated metadata, and it could not compress.

## The decision

The source's agent reads each disk under a dirty bitmap, and sends it by the engine's streams. The destination's agent writes it into the copy's file. The mirror then starts with `sync: none` and chunks of 4 KiB, and carries only later writes.
From there on the pause and the handover are as they were.

| question | options | choice |
| --- | --- | --- |
| When | Before Prepare, as the prototype did; after it, where the mirror ran | After it. The move has begun by then, so its progress, limits, cancel, guard and clearing up all apply, and no timeout of the set-up sees a terabyte. Neither the controller nor the proxy changed. It costs the overlap with the 0.4 s of the set-up. |
| How a qcow2 copy is written | Through the waiting QEMU's export; by a qcow2 writer of our own; into a fully preallocated image; into clusters that were laid out before Prepare | The last, and through the export for all else. The export alone took 0.6 to 1.1 GB/s on a busy machine, with requests of 64 KiB to 512 KiB alike. Our own writer cannot run beside a QEMU that has the tables in its cache. Full preallocation would change what `ls` and `domblkinfo` show, and does not work over a backing file. |
| What is laid out | The exact map; a hint | A hint of at most 4,096 ranges in the offer. Data outside it goes through QEMU. A flat image closes its smallest gaps, which stay holes in the file. An overlay cannot, so a very fragmented one has its smallest ranges written by QEMU. |
| Who knows where the data is | Our own reading of the tables; `qemu-img map`; the source's QEMU, by NBD | QEMU. It knows every format and the whole chain, has the tables of this moment, and merges extents. `qemu-img map` prints a line for each run in the file. |
| What the agent reads itself | The whole chain; only the top image | Only plain clusters of the top image, with `O_DIRECT`. QEMU reads what is encrypted, compressed, shared, unallocated or in a data file. So the agent opens no base on shared storage, and follows no header. |
| How a bitmap is read | Disable it; copy it | Copy it, and export the copy. The same steps then read a bitmap that must record on, as that of a seed which outlives its move. No step is a transaction, which would drain the guest's disks. |
| Rounds | One pass and the mirror; passes while they shrink | Passes, while the last had over 32 MiB and at most 70% of the one before. The last pass goes through QEMU with the mirror held, so it should be small. A guest that keeps up with the passes is left to the mirror, which can slow it. |

## What it gained

By `decant-lab bench disks`, on 32 virtual cores. Every copy was right. [The results](../docs/results.md#local-disks) have the current figures.

On a quiet machine, at 5c61d33cc and 16 GiB, three runs of each case met its bar. Random data took 1.18 to 1.195 of the link's time, in 6.5 to 6.6 s against 18.6 to 20.2 by the mirror alone.
The real disk took 0.58 to 0.59, the writer 1.14 to 1.15, and the preallocated disk 1.5 to 1.6 s.

An earlier set missed nearly all of them. At 9d95d0b00 and 16 GiB, the machine's own host was overloaded: its processors waited for 130 to 490 s in all in each pair of runs, and the set-up took twice its usual time. Only the last run of the writer had a calm stretch.

| case | three runs, s | over the link's time | bar |
| --- | --- | --- | --- |
| Random data, 25 Gbit/s | 15.0, 14.9, 13.3 | 2.7, 2.7, 2.4 | 1.2 |
| A real disk, 10 Gbit/s | 14.7, 9.8, 13.2 | 1.5, 1.0, 1.4, with 0.67, 0.56 and 0.61 of its bytes | 0.65 |
| 5,000 writes a second, RTT 4 ms | 26.5, 21.5, 16.8 | 1.9, 1.6, 1.2, with 1.04 of its bytes. The guest kept 69%, 84% and 97% of its writes. | 1.4 |
| 512 MiB in a preallocated 100 GiB | 3.5, 3.4, 3.7 | | 2 s |

Single runs of the first version, at 4 GiB beside other work, show what bounds it:

- **Random data** filled 98 to 100% of 25 Gbit/s after half a second, and the drain took 2.68 s, of which the link needs 1.37.
- **About 1 s is fixed.** The set-up takes 0.45 s, most of it the destination's Prepare. Starting and ending the seeding takes 0.15 s, the RAM and the handover 0.15, and libvirt's Confirm and the word "drained" 0.33.
  That is all the slack that the bar leaves at 16 GiB, and half of the preallocated disk's 1.98 and 2.58 s. Seeding during Prepare would hide up to 0.4 s of it.
- **The seed alone does not serve a writer.** Its passes were over in 4.3 s, but the mirror's 16 requests an RTT fell behind, and the drain took 21.6 s. [Early answers](early-answers.md) end that.

## Why no write is lost

`storage/seed/machine.rs` has the order of the steps and its four rules. Its model has a qcow2 image whose table in the file lags, a guest that writes and discards between any two steps, a freed cluster that is used again, reads in three steps, and a mirror that records late.
It finds each of six broken rules. These lie outside that order:

| hazard | what is done | planted as |
| --- | --- | --- |
| A stale page cache beside `cache='none'` | `O_DIRECT` | `SeedReadsCache` |
| The mirror's zero write frees a laid-out cluster, which QEMU gives to another block | Once the mirror has connected, the destination writes only through QEMU. | `SeedWritesUnderMirror` |
| A write of 4 KiB moves all of a compressed or shared cluster, and dirties only 4 KiB | QEMU reads those. With no job of libvirt's, the tables are read again after each read, since a snapshot may come and go. | |
| A laid-out cluster hides an overlay's base | The source sends all of its outline. | |
| The XML names a backing file that the header does not | QEMU reads what is unallocated. | |
| The agent has another file than QEMU | It opens QEMU's own descriptor, and compares 16 blocks with the export. Any difference leaves all reading to QEMU. | |
| An agent that stands still leaves QEMU's reply half sent, and a drain then freezes the guest | A read asks for 128 KiB, which fits in the socket. The guard cuts those connections too. | |

## Wrong guesses

- **A blank device reads as zeros.** The first version left a disk's zeros out for any blank place. But a volume that libvirt makes for the proxy's caller is never checked, since the mirror overwrote all of it, and a thin pool may not zero a new chunk.
  The guest would have read old data. Zeros now go to every device, as markers. The test writes to the device behind the move's back.
- **The file's lock bounds the writes.** On a tmpfs with huge pages, 16 threads wrote 9.6 GB/s, and 10.2 under a mutex of our own. By `mmap` they wrote 16 to 25. But into memory that this virtual machine had never touched, one thread wrote 0.5.
  On its ext4, `O_DIRECT` gave 1.6 GB/s with 1 thread or 16, with `fallocate` or without, and the page cache 0.9 for five times the CPU. So it is one plain `pwrite`.
- **16,384 ranges fit in an offer.** They fit its 2 MiB, but not what an agent will parse of another's request.

## Leaks

libvirt knows nothing of the bitmaps or of the NBD server, and its own backups need that server. A file in QEMU's private directory lists the nodes for as long as anything may be there.
The move, its guard, a later agent and every scan remove what it names, unless a seeding runs. An overlay that was laid out for a move that never began no longer looks blank, so an extended attribute has its size and time until its first write.
