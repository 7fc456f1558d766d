# Where the processor time goes

The bar is 1.6 CPU-seconds a GiB with TLS, both agents together. **We miss it widely**; [docs/results.md](../docs/results.md) has the figure.

## A profile of `quiet`

Shares of both agents' time, on two 32-core virtual machines:

| what | EPYC without VAES, idle (4.8 s a GiB) | Xeon, busy (3.4 s a GiB) |
| --- | --- | --- |
| Copies in user space | 29% | 16% |
| AES-GCM | 16% | 7% |
| Waking threads, and waiting for the kernel's locks | 22% | 33% |
| Copies to and from the kernel | 5% | 5% |
| CRC-32C | 3.5% | 2% |
| Scans, surveys, dispatching and pings | 2.5% | 5% |

A page is copied twice on the source (out of the guest, then into a TLS record) and four times on the destination. Three of those four, and one
of the two, are the price of rustls's buffered interface. Waking a thread on an idle virtual core is dear: one run on the Xeon cost 1.8
when other work kept every core awake, against 2.8 and more otherwise.

## Tried

| change | effect |
| --- | --- |
| `SO_RCVLOWAT`, so that a receiver wakes for a frame and not for each packet | 3.9 to 3.6 (Xeon; one run against two). Kept. |
| Frames of 512 KiB instead of 256, written in one call | None that we could tell from noise. Kept for fewer acknowledgements. |
| Pacing, so that the queueing discipline's lock is not fought over | None. |
| Plain TCP | 4.6 to 2.9 (EPYC). |

## Not tried

Our own TLS record layer on keys taken from rustls would encrypt in place and save four of the six copies. By the profile that is at most a
fifth, which does not reach the bar, and it is not code that we want to own. Kernel TLS would do better, but the kernels at hand lack it.

## Compression

LZ4 is offered in the handshake, and tried only while the link is the bottleneck. Each frame tries one page from its middle first, so memory
that does not compress cost 0.2% in the Xeon's profile. `compressible` drains in 0.47 of the wire limit (EPYC, one run).

## The allocator

With frames of 512 KiB, an agent's heap stood at 29 MiB after twenty moves instead of 9, and the test for leaks failed. The C library keeps freed
buffers in an arena for each thread. jemalloc gives an arena's memory back when its threads end, and the test passes with it, unchanged.
