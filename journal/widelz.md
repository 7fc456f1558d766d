# WideLZ

## The problem

[The first codecs](compression.md) left a gap. WordLZ was cheap but left 0.64 of real memory, and its Huffman stage tripled both hosts' time to reach 0.47. `real-host` took 0.8 of the link's own time.
A prototype gave the second size for half the time, but only in AVX-512, and its decoder checked no bounds.

## The design

Matches and literals go into five streams, and each is entropy-coded 64 bytes at a time, by masks and bit planes ([the format](../docs/wire-format.md#compressed-pages)).
The codec is safe Rust in `protocol`, written once over six operations on 64 bytes. `memory` has those in AVX-512 and AVX2, where none takes a pointer. The encoder uses only integers, so every variant writes the same bytes.

Sizes are means over a 24th of the non-zero pages of `pgshop`, `redis`, `jvm` and `build`, in frames of 512 KiB. It was tuned on those. Times are CPU-s a GiB, to compress and to decompress, on a busy Xeon with AVX-512.
Sizes are firm, and times vary by a third. `make microbench` times each level.

| level | stride, classes | size | AVX-512 | AVX2 |
| --- | --- | --- | --- | --- |
| Least | 32, 0 | 0.72 | 0.25, 0.12 | 0.25, 0.12 |
| Low | 32, 1 | 0.59 | 0.33, 0.15 | 0.40, 0.21 |
| Medium | 16, 3 | 0.49 | 0.53, 0.19 | 0.63, 0.29 |
| High | 8, 4 | 0.43 | 0.79, 0.21 | 0.93, 0.30 |
| *WordLZ, in SSE2* | | 0.64 | 0.35, 0.23 | |

In SSE2, two classes cost 1.9 and 1.7, which is worse than Zstandard's 0.28 for 2.8 and 0.9. So such a host does not offer `widelz-classes`, and its moves have Least and Zstandard.

WordLZ, its Huffman rung and LZ4 are gone. 39a7c91 has Zstandard too, which is all that an upgrade needs. The price is that a move between the two releases gains little from compression on a fast link.

## Choosing the classes

The first coder (4cf4675c) ranked all 256 values, and translated each byte to its rank. That is three instructions in AVX-512 and about 80 in AVX2.
We had taken AVX2 for the rare case, and the first quiet machine that we met was a Zen 3. There the coder took 0.44 CPU-s a GiB to save 0.2 of the bytes, which cost less than that to send.

Now a value's place in its class is its own low bits (29031125). Membership is a shuffle and a comparison, nothing is translated or sorted, and the decoder did not change. Values that share their low bits compete, which costs size:

| stride, classes | ranked: size; time over WordLZ's | by low bits |
| --- | --- | --- |
| 32, 2 | 0.528; 1.7 in AVX2, on the Zen 3 | 0.557; 1.5 in AVX2, on the Xeon |
| 16, 4 | 0.455; 1.8 in AVX-512 | 0.479; 1.6 in AVX-512 |

**The two were never timed side by side on the Zen 3,** and with AVX-512 the ranked coder is a little better. `real-10g`, which has cores to spare, took 0.53 with the first coder and 0.58 in the end, in one run each.
The format allows both, so ranking could come back for the two strong levels.

## Tried

Each by itself, at a stride of 16 unless it says otherwise.

| change | size | |
| --- | --- | --- |
| **Learn a vector's words only after looking them all up** | 0.462 to 0.457 | Kept. A run then matches 64 bytes back, not 8. At a stride of 8, decoding fell from 0.43 to 0.27. |
| **Hash five bytes, not six** | -0.002 | Kept. |
| Look up where the content says, not at a stride (758e3a8c) | 0.483 against 0.459; with twice the lookups, 0.413 against 0.411 | We expected it to win, since it finds a string at any alignment. It did on `build` (0.32 against 0.38), and lost on the databases, whose structures are aligned. |
| A stride of 64, with two classes | 0.613 | In AVX2 it takes as long as Low. |
| A stride of 4 | 0.372 against High's 0.404, both ranked | Twice High's time: no better than a mix with Zstandard. |
| A table of 8,192 places | -0.003 | It would fill the first cache. |
| Classes for each 16 KiB, not 64 | -0.005, or +0.009 with the same number of samples in all | |
| Five hashes of a value in place of its low bits | -0.007 at best | A tenth more time. |

## A cheaper search

The times above are from before this. Each change leaves the sizes as they were. Figures are times over the old coder's, in AVX2, on the same frames in turn, and add up from row to row.

| change | Xeon | |
| --- | --- | --- |
| An operation for a byte's low bits | 0.96 | The compiler had passed each vector through the stack. In one process that took Low from 0.5 to 0.86, probably since the slot crossed a page. |
| Absolute places in a match, and the body's end tested once a pass | 0.96 | Least alone gained, 4%. The compiler undid most of what we had counted on. |
| Lookups store at fixed places, and a mask of hits drives the next pass | 0.90 | 26 instructions for 64 bytes, in place of 48. |
| A split that reads its mask from memory | 0.91 | No gain. |
| A merge that counts the mask's bits, with no table | Decoding 0.96 | |

On the Zen 3, with eight copies at once, Least fell from 0.40 CPU-s a GiB to 0.24, Low from 0.49 to 0.44, and Medium from 0.80 to 0.68. Decoding the last two takes 0.91 of its time.
Least gained far more than its instructions explain. We think that each load from the table had waited for the last hit's store, whose address depended on the load before. In AVX-512 the encoder takes 0.86 to 0.89.

| left | |
| --- | --- |
| Blocks of 128 or 64 KiB, for the Zen 3's small second cache | Up to 4% slower there. |
| A bit of the mask for each two bytes, which halves the split | Only sized: Low 0.592 against 0.581, Medium 0.494 against 0.470. The link is as short as the cores, so it would not pay. For four bytes, 0.623 and 0.524. |

130,000 slices of the corpus came back whole in every variant, and through the old decoder. libFuzzer was not run again.

## Tests

Property tests compare every variant that the CPU has, on good and damaged bodies and with dirty buffers. libFuzzer did the same on 290,000 inputs in 15 minutes, with no finding.
Its inputs are short, so only the property tests give the encoder several blocks.
