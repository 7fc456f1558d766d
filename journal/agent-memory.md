# The agent's memory

## The problem

An agent should stay within 256 MiB and 1.5% of the RAM that it moves. Digests, larger frames, 16 workers a move and twelve moves at once each fitted. Together they did not:

| the largest agent, in MiB | budget | before | now |
| --- | --- | --- | --- |
| `oltp` at 4 GiB | 317 | | 136 |
| At 24 GiB | 625 | 562 | 430 |
| At 48 GiB, holding `pgshop` | 993 | about 1,060, extrapolated | **912** |
| `many-small` at half its size, holding `pgshop`, on 32 cores | 361 | 436 | 288, 320 |
| At an eighth: sixty VMs of 16 to 96 MiB | 282 | 289 | 201 to 241, [since more is shared](#for-each-connection-and-each-move) |

But for the last, each figure is one run, and they scatter by about 30 MiB. `cpus` lowers them, since a move has no more workers than cores.

## For each page

A page has 36 bytes of [signature](deltas.md), and 18 of [digest](compared-chunks.md) while it is compared: 1.32%. But jemalloc rounds a chunk's 18 KiB of signatures up, and starts them at a random offset in a page, so they took 1.07% in place of 0.88%.
They are now kept in pieces of 3 KiB. From 4 to 24 GiB the agent grows by 1.44%. The run at 48 GiB, on another machine and with compression, is 130 MiB above that line, and nothing larger was measured.

Tags of 12 bits would save another 0.2%, but 16 times as many deltas would be refused. Not built.

## For each worker

A worker's frame and compressor take about 3 MiB.

| option | `many-small` with `pgshop`, MiB | |
| --- | --- | --- |
| Four arenas, and no random offsets | 398 against 436 | |
| jemalloc returns memory after 0.2 s, not 10 | 365 against 436 | So most of it was in use. |
| One pool with no bound, for decompressors too (759aa808) | 299 against 235, with eight workers | Worse, which we did not expect. It seems to keep the largest burst for good. |
| **One pool, and while 24 sets are out, a move in precopy gets no more once it has two senders** | 320 against 436 | Kept. |

A worker never waits for a buffer: all may hold the frames of moves that wait for the link, and the move that has it would starve. A move whose guest is paused or waits for pages is not limited.

## For each connection and each move

The sixty tiny VMs were still over their budget. The source's share and the destinations' had different causes, which showed only once each agent was read by itself.
These are peaks in MiB, on a busy Xeon. The lab reads the largest agent's; a destination's is its anonymous memory, read four times a second. Each row adds to the one before.

| | the tiny VMs: largest agent | `many-small`: largest agent | its larger destination |
| --- | --- | --- | --- |
| Before | 200, 227, 260, 261, 270, 279 | 307, 313, 360 | 184, 215 |
| **Incoming frames share their buffers,** of which 32 are kept | 260 | 246 | 93 |
| **Four arenas** | 226 | 188 | 100 |
| **Fewer samples of a small guest** | 190, 210, 219 | 181 | 111 |
| Only three moves send at once | 166, 169, 176 | 146, 156, 159 | 96, 100, 112 |

- The rows in bold were kept. With those, the tests' build then took 201, 218 and 241 for the tiny VMs, on a quieter machine. The last row was not: it changes the order of moves, and the budget is met without it.
- Alone, four arenas gave the tiny VMs 245 and 246, and one arena 216 and 228. With one, a page fault's thread would share a lock with every worker.
- jemalloc empties an arena when its last thread ends. With 32 or 128 arenas and threads that live for one move, that happened all the time: page faults were a tenth of the receivers' CPU time.
- The runs had at least 256 samples. That was too few: the source hashes its first round until the sampler has shown small writes to be rare, and hashing rose from 0.32 CPU-s to 0.54. The least is now 512, which is up to 1 MiB more for each move.
- A connection's read buffers now start empty, in place of 144 KiB. That was not measured by itself.
- Our first way to set jemalloc's option, a symbol in a library, did nothing: the linker had left it out. The figures are from the environment's variable, and a test now asks the program.
