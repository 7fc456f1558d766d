# Starting moves ahead

## The problem

The first [timed drain of domains](drain-against-virsh.md) took 10.77 s, where the wire needs 8.17. Its timeline showed the link idle for 2.4 s:

| idle | while |
| --- | --- |
| 0.85 s | The first three domains, the probes, were prepared. |
| 0.55 s | The probes had ended, and the next domains were prepared: those had waited for the probes' readings. |
| 0.2 s | The last small domain was prepared: with four moves at once, it had waited for a place. |
| 0.5 s | Guests were handed over, 40 to 70 ms each. |
| 0.3 s | The last was handed over, and its QEMU ended. |

At 100 Gbit/s the second gap was 0.9 s. From an order to the first page a domain took 0.8 s, where decant's own VM takes 0.05.

## The options

In the fleet's simulator, with 0.75 s to prepare a move. The first three columns give the seconds over the wire's time, of which 0.75 cannot be hidden.
The others are the drawn fleets of [timing a drain](timing-a-drain.md), with unequal links: the mean and the worst of the time over a lower bound.
A *lead* starts another move, up to twelve, while those under way have less than that left to send. *Fillers* are cool domains of up to twice a probe's size, which do so before the probes have been read.

| | 11 domains, 25 Gbit/s | at 50 | 30 small ones | roomy | tight | many destinations |
| --- | --- | --- | --- | --- | --- | --- |
| Four at once | 1.32 | 1.71 | 2.71 | 1.11, 2.27 | 1.38, 5.72 | 1.08, 1.69 |
| A lead of 1.5 s alone | 1.32 | 1.52 | 1.25 | 1.11, 2.27 | 1.29, 3.27 | 1.06, 1.24 |
| Fillers, and 0.75 s | 0.97 | 1.18 | 1.18 | 1.11, 2.27 | 1.24, 3.01 | 1.08, 1.67 |
| Fillers, and 1 s | 0.82 | 1.00 | 0.76 | 1.10, 2.27 | 1.25, 3.07 | 1.06, 1.15 |
| **Fillers, and 1.5 s** | 0.82 | 0.77 | 0.76 | 1.10, 2.27 | 1.25, 3.07 | 1.05, 1.15 |
| Fillers, and 2.5 s | 0.82 | 0.77 | 0.76 | 1.12, 2.42 | 1.28, 3.24 | 1.06, 1.20 |

The rows are one planner with its constants changed, so no loser was committed. Starting every move at once was not tried: a move that has started can no longer change its destination for free, and the last row shows that cost begin.
A host of big VMs still has four moves under way, since those hold more than the lead.

## Wrong guesses

- **That fillers would cost time on unequal links,** since they are placed blind. They gained there too.
- **That a lead as long as the preparation is enough.** The readings come some tenths of a second after the probes' first bytes, and only then are the big domains ordered.
- **That the planner's assumed 10 Gbit/s would do for the first lead.** It would start 2.5 times too little on the usual link, so a lead assumes 25 until a rate is measured, and never less than the moves' present rates.

## With real domains

The gaps after the probes and before the last domain are gone from the timeline. But the change was not timed by itself. With the page path's changes, and before Prepare and the handovers were shortened,
single runs took 10.70 s at 25 Gbit/s and 6.31 s at 100, against 10.77 and 8.20. With everything they take 10.03 and 5.46.
The longest pause at 100 Gbit/s rose from 61 to 116 ms. More QEMUs now start while a guest is handed over, which may be why; that was not traced.
