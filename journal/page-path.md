# The page path at 100 Gbit/s

## The problem

At 39a7c91 the main job took 1.5 to 2.4 times the wire limit on 100 Gbit/s, by machine, and a quiet KVM guest in plain TCP was slower than under QEMU. A move had eight workers and frames of 512 KiB, whatever its link.
**Single moves are now quicker, and the destination is cheaper. A whole drain has gained little.**

The *Xeon* below is an Emerald Rapids with 32 cores, at a load of 35 to 100 from other work. The *EPYC* is a quiet Zen 3 with as many. Both are virtual, and links are veths with RPS. Variants ran in turn, with TLS, and every page was right.
CPU times are in ms a GiB, where under 5% is noise. Wall times vary by a tenth. b0f19c36 has the switches.

## The roofline

100 Gbit/s is 11.6 GiB/s, so 86 ms is one core. This is a profile of `quiet` on the Xeon before the changes, beside a bare program.

| source | in the engine | alone | destination | in the engine | alone |
| --- | --- | --- | --- | --- | --- |
| Read the guest's RAM | 110 | 100; a domain's, 145 | Copy out of the socket | 100 | |
| Encrypt | 117 | | Decrypt | 119 | |
| The kernel zeroes socket buffers | 80 | | The kernel zeroes the RAM | 117 | 115 |
| Copy into the socket | 53 | | Store the pages | 124 | 120; a domain's, 190; **past the cache, 70** |
| All of the workers' time | 566 | | All of the receivers' and allocators' | 630 | |

No other function had over 2.5% of its side. Only the store was far from what the hardware allows. The rest is TCP, the lab's router and shaper, and interrupts between virtual cores.

## What each change gains by itself

All are for `quiet`: 8 GiB at 100 Gbit/s, or where marked * with no limit. The Xeon's are medians of three. The EPYC's are single runs, in which only that change was taken out of the whole.

| change | Xeon | EPYC |
| --- | --- | --- |
| Non-temporal stores | Destination 598 to 546*, and in another series 646 to 562 | 1.27 s to 1.09; the CPU time did not change |
| The same in place of a domain's `process_vm_writev` | Destination 683 to 546* | |
| A worker for each stream | 0.88 s (worst 0.96) to 0.79 (0.83)* | 1.22 s to 1.09; **the source's CPU rises from 1,100 to 1,400** |
| Frames of 1 MiB | 0.79 s (0.83) to 0.73 (0.87)*; 30 MiB more | 1.41 s to 1.09 |
| ring's AES-GCM, without AVX-512 | Not used | Both sides 2,870 to 2,680 |
| Reading a domain's pages into the frame itself | The read takes 132 in place of 176, in a bare program. Not measured alone in the engine. | |

**The store.** SSE2 is as fast as AVX-512 if each turn of the loop writes a whole line, so there is one loop for every CPU. A single page takes 120 with its fence, against `memcpy`'s 190.
A domain was written by a system call only because that can fail when its balloon has punched a page ([W4](bug-w4-balloon-hole-without-room.md)). The handler of `SIGBUS` now leaves the loop, which fails in the same way.
We thought of using the mapping only in precopy, but a late frame of precopy can arrive after the guest has resumed.

**Large frames** join two queued batches as they are taken, so the next frame is small again as soon as pacing or compression begins. Compressed frames keep their limit, and so do the decoders' buffers.

## What did not pay

Means of two runs on the Xeon, against 591 + 562 for source and destination.

| tried | source + destination | |
| --- | --- | --- |
| Frames of 2 MiB | 628 + 555 | No quicker than 1 MiB with no limit either, and the agent took 163 MiB in place of 92. A Zen 5 had gained 10%. |
| Encrypting into a buffer that `vmsplice` lends to the socket until the batch is acknowledged | 568 + 588, against 572 + 568 for the same fixed frames | We expected to save 90 of the socket's 133. It took 110 MiB more. |
| One copy for each run of pages, with no prefetching | 618 + 566 | |
| Allocating each chunk just before its first store | 610 + 621 | |
| Waking a receiver for each 128 KiB | 607 + 584 | |

With large frames the queue holds only eight, for sixteen workers. One run on the EPYC suggested scanning further ahead (1.01 s against 1.09). Twice as far took 0.82 s against 0.79* on the Xeon, in seven runs each (ce48c010).

Not tried: LTO, since our own Rust is about a tenth of the profile and most of that waits for memory; and fusing the CRC or the encryption with the read, since digests must be of the very bytes that are sent.
The source's runner takes half a core at 80 Gbit/s with frames of 512 KiB, and large frames halve its acknowledgements, so it stays one thread.

BIG TCP took 1,055 (1,005 to 1,074) to 976 (945 to 981). It is the host's setting, so [the docs advise it](../docs/agent.md#big-tcp).

## Against 39a7c91

On the EPYC, in seconds; every run is shown, but for the KVM guest's medians of three.

| workload | 39a7c91 | at b0f19c36 | bar | |
| --- | --- | --- | --- | --- |
| `quiet` at 100 Gbit/s | 1.30, 1.32 | 1.09, 1.10 | | |
| `host` at 100 Gbit/s | 4.73, 4.83, 4.83 | 3.93, 4.73, 4.79 | 3.6 | missed |
| `host-4-cores` | 9.88, 9.94 | 9.75, 9.79 | 9.1 | missed |
| Quiet KVM guest, 100 Gbit/s, plain TCP | QEMU: 1.05 (worst 1.09) | 1.09 (1.22) | QEMU's | missed |

- `host` at 25 Gbit/s was timed only on the Xeon, where it is 1% slower: 8.91 and 8.95 s, against 8.83 twice. That build also compares chunks. We did not part the causes.
- The KVM guest is copied as fast as by QEMU: 0.95 s against 0.97. Its start takes 0.14 s against 0.08.
- Neither mover passes 72 Gbit/s there, which may be the limit of the lab's link. At that rate `host` needs 2.9 s. Its first 0.7 s moved three small VMs at 20 Gbit/s, and the rest ran at about 50.
- With four cores the source is the limit, and it has gained only 4%. The destination gained 15%. The newer build also hashes more, to spare the guest.
- The largest agent in `host` at 100 Gbit/s took 264 to 391 MiB, against 173 to 217. Its budget there is 700.

A drain of domains at 100 Gbit/s took 6.31 s in one run, and virsh did not run beside it.

## What to try next

| bar | next step |
| --- | --- |
| `host` at 100 Gbit/s | Time bare TCP over the lab's link on the EPYC, to learn the real floor. Then start the large VMs beside the first three small ones: about 0.4 s. |
| `host` | Time it with and without compared chunks, to find its 1%. |
| Four cores | Prefetch the next page inside the hash's loop, so that hashing hides in the wait for RAM. Try large frames at 25 Gbit/s too: one run on the Xeon saved the source 6%. |
| The quiet KVM guest | Dial while the destination's QEMU starts. The whole gap is in the start. |
| Domains at 100 Gbit/s | In the workers' profile, the socket's copy took 17%, AES 16%, the read 12%, and interrupts and packets 18%. BIG TCP would cut the last, but changes the lab's link. |

## Wrong guesses

- We expected larger frames to save a tenth of the CPU time, as they had on a Zen 5. They saved none on either machine. What they gain is wall time.
- We expected vector AES to halve the largest cost on Zen 3, and so to meet the bar for four cores. It saved about 80 on the source, of 1,480.
- A quicker single move did not make a quicker drain. With four moves at once, 39a7c91 already had 32 workers.
