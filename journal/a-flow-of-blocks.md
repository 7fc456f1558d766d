# A flow of disk blocks

## The problem

One disk went at 2 to 5 Gbit/s whatever the link. QEMU's mirror has one connection, and its destination's main loop took 1.3 CPU-s a GiB. It also needs a move, so nothing could be copied ahead.

## The decision

Two agents send ranges of disks to each other, under a ticket of their own. The engine sees only readers and writers at the guest's offsets. [The wire format](../docs/wire-format.md#disk-blocks) has the messages.

| question | options | choice |
| --- | --- | --- |
| The frame | A format of its own; a frame of pages | Pages, with ten bytes of origin after them. Zero markers, the parser, its bounds and both codecs were there already. The origin lifts the limit of 2^32 pages. |
| A broken stream | Replace it alone, as a move does; replace the session | The session. A move needs a version for each page to drop late copies, which would be 256 MiB for each TiB of disk. A session that sends no block twice needs only a fence against the one before. A break costs what was in flight, and 100 ms. |
| That fence | Close the old sockets; a lock | A lock. An old thread can be in the middle of a write to a slow disk long after its socket has closed. Each call holds the lock for reading, and a new session first takes it for writing. |
| Connections between passes | Keep them; a session for each pass | A session for each. Nothing then idles for hours, and the end of a pass is the same fence. A pass of 2 to 8 MiB took 80 to 90 ms at an RTT of 4 ms on a busy machine, handshakes and slow start included. A move has one or two such, and none in its pause. |
| A move's share of the link | Its own flow in the scheduler; a second flow with its age | A second. Both sessions ping and report their sockets, and would overwrite each other's readings. A flow with an age of its own would have a drain's moves wait for each other's disks, and then idle together. |
| Digests | A tree; one for each block | One for each, of 16 bytes: 0.4% of the data. A tree would save part of that, for another round trip. The requests go on the streams, so 16 threads read and hash there while the workers do here. |
| A write or a flush that fails | Try again; fail for good | For good. After a failed `fsync` Linux may call the pages clean, and the next one succeeds. |

A pass onto zeros leaves zeros out. But a block that a broken session may have written is no longer known to be zero there, so it goes again with its zeros. In a domain the bitmap would mend that too, so only the engine's test shows `ResentZerosLeftOut`.

A copy ahead is behind every other flow in the source's scheduler and in its pool of workers. The destination's pongs say whether a move has delivered anything, and it then waits for 100 ms.
A destination whose disk is slow fills the sockets, just as a slow link does. That is not reported as a backlog, or it would keep other flows off an idle link, and pass for the path's rate.

## Figures

Single runs of `decant-lab bench disks --cores 0`, in a build for tests, on 32 cores with a load of 40 to 60. [The results](../docs/results.md) have those of a quiet machine.

| random data, 25 Gbit/s | the link, while it copies | CPU-s a GiB |
| --- | --- | --- |
| The mirror | 8 to 27% | 5.0 |
| The flow | 96 to 100% while the machine let it; 73% over all 4 GiB | 1.8 |

At 20 Mbit/s and an RTT of 40 ms, a whole move of 128 MiB took 1.07 of the link's time, and no connection was replaced.

The benchmark's real disk has 3.03 GB that is not zeros. Each level on a seventh of it, in frames of 512 KiB:

| level | size | ns a byte | to decode |
| --- | --- | --- | --- |
| WideLZ, least | 0.77 | 0.32 | 0.07 |
| low | 0.63 | 0.41 | 0.12 |
| medium | 0.54 | 0.69 | 0.17 |
| high | 0.50 | 0.93 | 0.18 |
| Zstandard 1 | 0.35 | 2.8 | 0.86 |
| Zstandard 3 | 0.34 | 3.8 | 0.85 |

So 10 Gbit/s at half the size needs 2.3 cores for the codec, and at a third of it 10. A host with no idle core gets only the two cheapest, and sent 0.78. The test for noise passes over 5% of the data, and loses 0.001 by that.

## The file's lock

An earlier prototype's receivers spun on the lock of a new file in a tmpfs. GB/s for 2 GiB, in writes of 512 KiB, two runs each:

| | huge pages, 16 threads | 4 KiB pages, 8 threads |
| --- | --- | --- |
| `pwrite` | 6.4, 7.2 | 1.2, 1.4 |
| `pwrite` under a mutex | 9.7, 8.8 | 1.7, 1.7 |
| A shared mapping, populated and then copied to | 15.5, 11.0 | 2.0, 1.8 |
| `process_vm_writev` into that mapping | 13.4, 4.8 | 2.0, 1.9 |

The first write to memory that a hypervisor had taken back did 0.4 to 0.7, which is what the prototype met. With warm huge pages plain `pwrite` has twice the 3.1 GB/s of 25 Gbit/s, and with small ones no way reaches that.
On ext4 with `O_DIRECT`, eight threads did 2.4 and one did 1.6, so a mutex would cost a real disk a third. `fallocate` beforehand gave 1.9. So the writes stay plain. In a profile of a move the lock takes 8% of the two agents' time for the blocks.

## What went wrong

Pongs were counted among the bytes on the wire. A seeding takes any change of those for progress, so its stall timeout could never have run out.
