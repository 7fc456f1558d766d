# Where the processor time goes

The bar is 1.6 CPU-seconds a GiB with TLS and 1.2 without, both agents together. **We miss it**; [docs/results.md](../docs/results.md) has the figures.

## What the machines allow

Each part that no design of this shape can avoid was measured alone, with nothing else running, in CPU-seconds a GiB:

| part | how | Xeon | EPYC without VAES |
| --- | --- | --- | --- |
| TCP over the lab's link, both ends | [A bare sender and receiver](one-writer.md), with two writers | 0.85 | 1.21 |
| The kernel zeroing the destination's memory | `MADV_POPULATE_WRITE` on huge pages | 0.12 | 0.08 |
| Copying out of the guest, and into it | `memcpy` to and from a cached buffer | 0.21 | 0.14 |
| **Together** | | **1.18** | **1.43** |
| AES-128-GCM, both ends | Xeon: our own profile. EPYC: `openssl speed`, 3.75 GB/s | 0.25 | 0.57 |
| **With TLS** | | **1.43** | **2.00** |
| decant on `quiet`, plain and with TLS | | 1.89, 2.22 | 1.99, 3.14 |

So on the EPYC the floor is above both bars. On the Xeon it leaves 0.02 and 0.17 for checksums, scans, threads and cache misses, and the checksums
alone take 0.07. With one writer TCP costs 0.48 there, and our best single run was 1.62, but [that costs drain time](one-writer.md).
QEMU's figure leaves out the zeroing, since its destination is allocated before the clock starts.

What we spend above the floor is mostly memory that is not in the cache of the core that wants it (a frame crosses three cores, where the bare program
reuses one buffer) and five thread wake-ups a frame, which are dear on virtual cores. `host` adds the threads that stay awake in postcopy, the scans of
hot guests, and tidying up after eleven VMs while the twelfth still moves; we have not profiled those apart.

## Tried

| change | effect |
| --- | --- |
| **Our own TLS records**, with cubic chosen before connecting | 2.7 to 2.4 (Xeon; means of two runs). See below. |
| **[Few writers](one-writer.md)**, with frames encrypted in place | 2.4 to about 2.1 (Xeon). |
| `SO_RCVLOWAT`, so that a receiver wakes for a frame and not for each packet | 3.9 to 3.6 (Xeon; one run against two). Kept. |
| Fewer surveys of a guest that writes little | Their share fell from 3% to 1.5%. Kept. |
| Frames of 512 KiB instead of 256, written in one call | None that we could tell from noise. Kept for fewer acknowledgements. |
| Stores that go past the cache, into the guest | Half the cost of that copy alone, but 2.88 against 2.85 in all (EPYC, medians of three). Not worth more `unsafe`. |

## Our own TLS records

At first we would not own such code. But rustls copies each page four more times, a sixth to a third of the profile went on copies, and its one object for both
directions made a connection's reader and writer share a lock. It hands over its keys for kernel TLS, which these kernels lack, so `net/records.rs` does
what the kernel would: about a hundred lines, on aws-lc's AES-GCM. The handshake is still rustls's, the bytes are still TLS 1.3, and a test talks to rustls in both directions.

We left out key updates. A connection ends after 2^24 records, which is 256 GiB of pages, and is replaced like any that breaks.

The profile also showed TCP's pacing timers, which we had never asked for. The sockets were born with BBR, this kernel's default, and kept its pacing
when we changed them to cubic.

## Compression

*This is the first release's design. [It has been replaced.](compression.md)*

LZ4 is offered in the handshake, and tried only while the link is the bottleneck. Each frame tries one page from its middle first, so memory
that does not compress cost 0.2% in the Xeon's profile. `compressible` drains in 0.47 of the wire limit (EPYC, one run).

## The allocator

With frames of 512 KiB, an agent's heap stood at 29 MiB after twenty moves instead of 9, and the test for leaks failed. The C library keeps freed
buffers in an arena for each thread. jemalloc gives an arena's memory back when its threads end, and the test passes with it, unchanged.
