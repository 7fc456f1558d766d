# Beating the wire on real memory

[WideLZ](widelz.md) has since replaced WordLZ and LZ4, and [the choice](compression-level.md) has changed.

## The problem

[Real memory](corpus.md) shrinks two to four times, but a core compresses it at 0.7 GB/s with LZ4 and 0.5 with Zstandard, and 25 Gbit/s is 3.1 GB/s.
The first release used LZ4 whenever its scheduler had a backlog. On four cores that gained nothing at 25 Gbit/s. Under a cap there is always a backlog, so it
compressed every frame, and took up to 1.9 times as long as the wire.

**The bars for time are missed**: 0.81 against 0.70 on `real-host`, 0.98 against 0.85 on `real-25g`, and 0.60 against 0.55 on `real-10g`.
[docs/results.md](../docs/results.md#on-real-memory) has every line, and [the last section](#why-the-bars-are-missed) the reason.

## The codecs

What counts is bytes saved for each second of a core. To drain in 0.7 of the wire's time, 2 GB/s have to be saved, and LZ4 saves 0.4 a core. No maintained
codec that we tried saves over 0.7, so we wrote one.

Size, and GB/s a core to compress and decompress, of frames of 512 KiB. The machine was a Zen 5 EPYC under load, so sizes are firm and speeds vary by 30%.
The dumps were from an earlier build of the corpus, and the lab's own were not used for tuning. The rows marked C were throwaway encoders, with no decoder.

| codec | pgshop | redis | jvm | build | in | out | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **WordLZ** | 0.617 | 0.683 | 0.559 | 0.608 | 4.5 | 7 | The lowest rung |
| **WordLZ, then Zstandard's Huffman coder** | 0.460 | 0.513 | 0.421 | 0.450 | 1.4 | 2.1 | The middle |
| **Zstandard 1** | 0.329 | 0.349 | 0.226 | 0.234 | 0.5 | 1.5 | The top |
| LZ4 (`lz4_flex`) | 0.449 | 0.484 | 0.344 | 0.328 | 0.8 | 3.0 | Kept for older agents |
| liblz4, acceleration 17 | 0.586 | 0.650 | 0.496 | 0.448 | 1.2 | | |
| Zstandard -20 | 0.577 | 0.675 | 0.509 | 0.484 | 1.2 | 3 | |
| Zstandard -5 | 0.459 | 0.507 | 0.330 | 0.333 | 0.8 | 2.5 | |
| Zstandard 3 | 0.304 | 0.326 | 0.217 | 0.217 | 0.3 | 1.3 | |
| Huffman alone | 0.608 | 0.636 | 0.554 | 0.563 | 1.1 | 1.9 | |
| WordLZ, with `STRIDE` 8 | 0.559 | 0.613 | 0.470 | 0.523 | 2.4 | 5 | No better than a mix of the two lowest rungs |
| WordLZ, with `STRIDE` 32 | 0.695 | 0.765 | 0.707 | 0.698 | 6.6 | 8.5 | |
| C: a dictionary of 4-byte words, as in Density | 0.684 | 0.675 | 0.633 | 0.639 | 1.9 | | |
| C: LZ4's search without branches, four blocks interleaved | 0.543 | 0.559 | 0.450 | 0.427 | 1.4 | | |

LZ4 is slow on memory because each lookup decides where the next one is, and the branch cannot be predicted. Taking the branch out only doubled the speed.
WordLZ does fewer lookups: one aligned word in two, with no lookup waiting for another. We expected that to miss most of the text, which is not aligned.
It does not, since a key that occurs in every record soon turns up at all sixteen alignments, and a hit is then grown in both directions.

It is safe Rust on SSE2, which every x86-64 has, so there is one decoder and no fallback. The first version ran at 3.2 GB/s, with 32 instructions for a lookup.
Blocks that a `u16` indexes removed the bounds checks, and left 18. A build for AVX2 was no quicker end to end on `real-25g` (1.03 and 1.05, against 1.00 and 0.95).

## The choice

`source/codec_choice.rs` gives a frame the strongest codec that ends well before the link's backlog has drained. The backlog is a time: what waits in the qdisc and
the sockets, or how long a cap's token bucket takes to fill. So a cap is no special case.

| question | options | why |
| --- | --- | --- |
| State | A controller that raises and lowers an effort; or **none** | An integrator that steers a queue oscillates, and a mix of distant codecs saves less than the one between them. Not built. |
| A slow destination | A field in the pong; or **bytes that TCP has acknowledged and the agent has not** | It also fills the sockets, and would pass for a full link. This needs no message, so it works with older agents. |
| Pages that do not compress | Compress one page first; or **count the different bytes in 16 samples** | One page misjudges a mixed frame. `quiet` and `host` cost no more CPU than before. |
| Faults | **An answer is never compressed**, nor is any frame on a connection that may carry one | |
| Capping the cores | A count of workers; or **a list of CPUs** | A list also bounds decryption and the kernel's part of a write, and keeps off the vCPUs' cores. |

**The backlog alone was not enough.** Where the cores are the limit there is never a backlog, so nearly every frame went raw. Yet a byte on the wire costs more CPU than
WordLZ takes to save it. Now the workers measure both, and use WordLZ with no backlog if it pays. Wire ratios of single runs on a quiet Zen 3 EPYC:

| with no backlog | `real-25g` | `real-host` |
| --- | --- | --- |
| Never compress | 1.07, 1.06 | 0.95 |
| If it costs under 1.5 times the write call (b437184) | 0.99, 1.02 | 0.92 |
| **If under 2.5 times** (a4540c5; medians of five) | 0.98 | 0.81 |
| Always | 0.88, 0.93, 1.00, 0.95 | 0.80, 0.80, 0.86 |

"Always" would be about a quarter slower than raw where the cores are the limit and a written byte costs only 0.3 ns. That is arithmetic, and not measured.

## Tried, and left

Each was a constant or a line changed on top of those commits, on the same machine. Runs of one build differ by 0.1, so only large effects show.

| change | wire ratio | against |
| --- | --- | --- |
| Frames of 64 pages | `real-25g` 1.16, 1.14 | 1.00, 0.95 |
| Frames of 256 pages, which need a new feature | `real-25g` 1.00, the median of five | 0.98 |
| `STRIDE` 32 | `real-25g` 0.89, 0.91 | 1.00, 0.95. Perhaps a gain, but at a size of 0.70 it could never meet `real-host`'s bar. |
| `STRIDE` 24 | `real-25g` 1.06, 0.94; `real-host` 0.88 | 1.00, 0.95; 0.86 |
| Three workers on four cores, or five | `real-25g` 1.14; 0.99 | 0.95; 0.88 to 0.93 |
| Younger moves wait while an older one is sending, even with no backlog | `real-host` 0.91, 0.99 | 0.86 |
| `STRIDE` 8 as the middle rung, with no Huffman stage | `real-10g` 0.64 to 0.65 | 0.60 in the end |

## Why the bars are missed

On `real-25g` the source's four cores are full while the link is a third idle. Of 10.7 CPU-seconds, WordLZ takes 3.1, AES 1.3, copying out of the guest 0.8, and
the kernel about 3.5 for copying, softirqs and wake-ups. The lab's shaper and RPS run on those cores too, and raw pages alone nearly fill them.
The same agents at a cap of 10 Gbit/s on a faster link, where no shaper's timer fires, took 0.56 in a run beside one of 0.65 on `real-10g`.
The bars came from a prototype on another machine, with a TCP path that cost half of ours. What is left to gain is in the cost of a byte on the wire, and not in the codec.

## Wrong guesses

- Halving the frames cost 0.17, so we expected doubling them to gain 0.09. It gained nothing. Perhaps what the calls save is lost to the cache: this CPU has 512 KiB of L2.
- We took the write call's CPU time for most of a byte's cost. The qdisc's timers and TCP's acknowledgements run outside it.
- The first rule let WordLZ start on a backlog just as long as its own time. The model showed that a core half as fast then idles the link, and loses 10% to raw.

## Tests

libFuzzer ran the four decoders, and round trips through the encoders, on 537,000 inputs with no finding. That was three minutes, without a sanitizer, so it says little of Zstandard's C.
The engine's tests damage, lose and stall a frame of each codec. Half of chaos's guests hold pages that compress.
