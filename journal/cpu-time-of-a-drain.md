# Where a drain's CPU time goes

**Problem.** `many-small` took 1.88 times the wire limit, with a bar of 1.3. `host` at 100 Gbit/s took 0.94 of the last release's time, with a bar of 0.75, and with four cores 0.96, with a bar of 0.92.
**This work meets none of them.** [Sharing more of the agent's memory](agent-memory.md#for-each-connection-and-each-move) saves 6% of `many-small`'s CPU time, mostly on the destinations. Nothing else that we tried beat the noise.

## The account

CPU-ms a GiB, from one `perf` profile of each workload on a virtual Zen 3 with Linux 6.18. The build had all that the next table's second row has.
The kernel's packet work is counted where it interrupted the agent. It includes the lab's router and shapers, whose timers are costly in a virtual machine.

| source | `many-small` | `host` at 100 | destination | `many-small` | `host` at 100 |
| --- | --- | --- | --- | --- | --- |
| Read the guest's RAM | 150 | 195 | Receive calls | 210 | 215 |
| Hash | 30 | 80 | of which the copy | 140 | 155 |
| Encrypt | 175 | 185 | **Copy for ring, which decrypts only in place** | 180 | 165 |
| Send calls | 350 | 385 | Decrypt | 200 | 175 |
| of which the copy | 165 | 215 | Store the pages | 125 | 125 |
| Packets, in workers | 220 | 245 | Packets, in receivers | 315 | 235 |
| The workers' rest | 220 | 255 | The receivers' rest | 535 | 175 |
| **Dialling** | 210 | 25 | Allocate and zero the RAM | 210 | 215 |
| The runner | 150 | 75 | | | |
| Precopy and its peeks | 75 | 90 | | | |
| Reports, and all else | 140 | 35 | All else | 260 | 30 |
| **All** | **1,720** | **1,560** | **All** | **2,035** | **1,335** |

A ratio of 1.3 is 2.3 s, in which eight cores have 18.5 CPU-s. The source needs 18, and its cores idled for 22% of the drain: at the start, for 0.1 s after the first probes, and in short gaps, which we take for handovers.
So that bar needs less work and fewer gaps together. A handshake costs the source 2 ms there, and a quarter of that is page faults and the unmapping of its thread's memory.

## What each change gains by itself

On that Zen 3, in this order. Each row after the second changes one thing from it. Every run is shown, and every page was right.
**The machine slowed by up to a fifth during the rows marked \*,** so those say little. "Try cheaper ways for small moves, behind switches" has most of the switches.

| `many-small` | ratio | CPU-s a GiB | longest pause, ms | largest agent, MiB |
| --- | --- | --- | --- | --- |
| Before, but for the smaller read buffers | 1.74, 1.84 | 3.83, 3.87 | 15, 11 | 275, 295 |
| With the five that later rows leave out, and no reading of idle sockets' queues | 1.71, 1.73 | 3.62, 3.59 | 11, 8 | 140, 160 |
| Without: only three moves send at once | 1.77, 1.70 | 3.59, 3.62 | 16, 14 | 168, 159 |
| Without: **shared buffers for incoming frames** | 1.84 | 3.62 | 15 | 208 |
| Without: a buffer goes back to the CPU that had it\* | 2.01 | 3.81 | 20 | 164 |
| Without: **fewer samples**\* | 1.86 | 3.65 | 13 | 168 |
| No handover holds others back\* | 2.46 | 3.98 | 19 | 141 |
| No older move does\* | 2.12 | 3.88 | 15 | 153 |
| No busy-polling\* | 1.95 | 3.79 | 14 | 149 |
| Frames of at most 256 KiB\* | 2.35 | 4.09 | 15 | 117 |
| Frames of 1 MiB from the start\* | 1.80 | 3.56 | 15 | 150 |
| Sixteen pages in one copy, with no prefetching\* | 1.85 | 3.77 | 13 | 147 |
| Without: **four arenas**\* | 1.92 | 3.75 | 10 | 218 |
| Four streams | 1.88, 1.76 | 2.99, 2.96 | 12, 11 | 122, 131 |

| `host` at 100 Gbit/s | ratio | source, CPU-s |
| --- | --- | --- |
| Before\* | 2.24 | 35.4 |
| With the same changes | 1.91, 1.93 | 34.8, 33.8 |
| Eight workers | 1.95 | 32.2 |
| Frames of at most 256 KiB | 2.74 | 43.3 |
| Sixteen pages in one copy | 1.88 | 33.1 |

The three in bold were kept, for their memory; the third row is the nearest to what was kept. On a busy Xeon, fewer samples halved precopy's 1.05 CPU-s, skipping idle sockets saved 0.06, and keeping buffers by CPU showed nothing.
Four cores were not timed. Nor was thin LTO with one codegen unit: its build had not ended after 190 s. Our own Rust is under a tenth of the source's profile.

## Wrong guesses

- **That the handshakes hold `many-small` back.** Four streams save two thirds of them, and 17% of all CPU time, and the drain was no quicker. So we did not build the reuse of connections, which could save little more.
- **That frames should fit the 512 KiB of L2.** Those that did were much the worst.
- That 32 cores hide what sixteen workers cost. Eight were as quick in a whole drain, in one run.

## What to try next

- Frames of 2 MiB on this CPU, since the step from 256 KiB to 1 MiB gains so much. They [did not pay on the Xeon](page-path.md#what-did-not-pay).
- The gaps: start the next VMs before the first probes have ended.
- Threads that outlive a dial.
- The copy for ring and both of the socket's run at about 6 GB/s, though their sources were just written. All three are probably `rep movsb` between addresses that a record's 22 bytes have put out of step, which Zen 3 is said to do slowly.
  On the Xeon that makes no difference: 35 to 52 ms a GiB in a bare program, either way. If it does there, copy for ring in pieces of 2 KiB, and pad records to a multiple of 64 bytes.
