# Cheaper deltas: wide POLYVAL and prefetching

## The problem

A profile of a9b7608 put a round of deltas at 3.5 us a page on the source and 2.6 on the destination. Hashing was 27% and 41% of that, and copying pages
that were in no cache 16% and 22%. So `oltp` was limited by the agents' cores, and not by the link. A prototype reached 1.27 and 0.84 us.

## The hash

Tags and digests had to stay the same, since older agents check them. The `polyval` crate works on 128 bits at a time, and is set up and finished 17 times
a page. `memory/src/polyval.rs` multiplies a block's 16 words by a table of the key's powers with `VPCLMULQDQ`, and reduces once a block.

| option | ns a page, in the cache | |
| --- | --- | --- |
| The `polyval` crate | 1,007 | The fallback. |
| **AVX2** | 413 | Kept, for CPUs such as Zen 3. It was timed only on this Zen 5. |
| **AVX-512** | 187 | Kept. |
| The prototype's one reduction a page | 165, in its own run | Hardly faster, and its tags differ. |
| The prototype's NH | 85, likewise | A new digest on the wire, and a second format to keep. |

Choosing instructions at run time is `unsafe`, and `memory` depends on `protocol`. So `protocol` has a trait, `BlockHash`, and `memory::fastest_hasher` fills it in.
That costs two indirect calls a page, and one more for each patched block. A property test compares each width that the CPU has with the crate.

## The numbers

`make microbench`, on one core of a busy Zen 5 virtual machine; medians of three runs, which scatter by a quarter. Cold pages come in turn from 1 GiB. A round of
deltas takes a random quarter of them, with a fifth of their blocks changed, through the real encoder and the real stage. Scans and sockets are left out.

| step, in ns a page | without prefetching | with |
| --- | --- | --- |
| Copy into a frame: cached; cold and in order; cold and scattered | 75; 247; 428 | 78; 222; 392 |
| Zero test of a zero page | 51 | |
| **Encode a delta** (copy, hash, compare, pack) | 780 | **660** |
| **Patch** (parse, copy, hash, patch, check, stage) | 928 | **748** |
| A frame's CRC-32C | 78 | |
| Seal; open, with AES-128-GCM | 292; 264 | |

The destination still reads the whole page, checks its base, patches a private copy and checks that, before it writes anything.

## Tried, and what we got wrong

- **Prefetching does little for a plain copy.** It pays where a hash runs while the next page loads. The source prefetches in both cases, which is simpler.
- **Into L1 instead of L2:** no difference in three runs each (encode 548 to 666 ns against 514 to 666).
- **Only a page's first 512 bytes,** leaving the rest to the hardware: a little slower (encode 614 to 690 ns; patch 759 to 954 against 687 to 956).
- The prototype fuses the copy, the hash and the prefetch in one loop over the live page. We did not need to, so the hash sees only a private copy.
- A whole move hardly shows the gain on a busy machine: a 512 MiB `oltp` took 3.1 CPU-s a GiB against 3.3 (medians of 21, within the noise). Most of its pages go once, whole.
