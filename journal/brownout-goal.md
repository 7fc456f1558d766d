# A goal for the brownout

## The problem

The pause was 3 ms, but a busy guest then lost about as much work as its postcopy lasted: 0.35 s on `hot`, 8 s on `far`. [The early
switchover](switchover.md) had been chosen for the drain's sake. With deltas most guests can converge cheaply, but `overrun` still cannot, and
must not waste rounds finding out.

## Telling a guest that converges from one that cannot

At the moment of decision they look alike. On both `hot` and `overrun`, half of what is sent goes stale while most of the hot set is
missing. The dirty log cannot say how that will end, because it misses writes to pages that are dirty already. Nor does the first round say what a
delta will cost, and `oltp` in whole pages is nearly an overrun.

| option | against |
| --- | --- |
| Go on until rounds stop gaining. | Measured [before](switchover.md): `overrun` takes 1.22 of the wire limit. |
| Extrapolate the dirty rate as the missing pages fall. | Wrong for a guest that writes in bursts. Silent on deltas. |
| Protect some chunks again as a probe, and send them twice. | It erases their heat, and is a second way into the scanner's hazard. |
| **Keep copies of 1,024 pages, and compare them now and then.** | 4 MiB. It under-reads a small set that is rewritten many times between looks. |

Only the last was built. It gives the true write rate and the share of a page that changes, and only reads. It said 610,000 pages a second for
`oltp` (585,000 by its file), 59,000 for `far` (56,000) and 450,000 for `hot` (488,000). It errs towards hope, so there is a second way out: precopy ends when the
missing pages have not fallen for a while. The rule is the table in `engine/src/source/policy/brownout.rs`.

It aims at half the goal. A guest that has waited is late until it has caught up, and lost work was often twice the length of postcopy.

## Figures

All are single runs. "Quiet" is an idle machine of 32 cores. "Busy" had a load of 40 to 130 on as many, and a 25 Gbit/s link carried about 21
there. "Quarter" divides memory, rates and link by four, which takes the processors out of it.

| workload | machine | `wire_ratio` | bar | postcopy, s | lost work, s |
| --- | --- | --- | --- | --- | --- |
| `far` | quiet | 1.10 | 1.22 | | 0.008 |
| `heap` | quiet | 1.26 | 1.28 | | 0.05 |
| `overrun` | quiet | 1.08 | 1.10 | | 1.27 |
| `hot` | quiet | **1.39, 1.33** | 1.30 | 0.16, 0.08 | **0.29, 0.16** |
| `hot-32g` | quiet | 1.30 | 1.30 | 0.09 | **0.46** |
| `oltp` | quiet | **1.58** | 1.22 | 0.07 | **0.13** |
| `hot`, a quarter | busy | 1.22 | | 0.07 | 0.02 |
| `oltp`, a quarter | busy | 1.14 | | 0.14 | 0.05 |
| `hot` | busy | 1.44 to 1.77 | | 0.06 to 0.12 | 0.19 to 0.26 |
| `oltp` | busy | 1.9 to 2.3 | | 0.16 | 0.31 to 0.50 |

So the rule works, and at 25 Gbit/s the engine under it falls short in two places. Rounds of deltas ran at about 1.1 million pages a second, a
third of the link, with the writers mostly idle behind one dispatcher. And a fast writer loses work when tracking starts: in one run of `hot`, 0.11 s of its 0.19 was lost in the
first 0.2 s of the move. We had looked for all of it after the pause. The first release loses 0.03 s there, and this policy's first version 0.02, so the cause
came later. Arming in pieces is the suspect, but that is not proven.

## What failed, and wrong guesses

- **Progress measured in time.** The first rule gave up when the forecast stayed above its best. On `oltp` the best was made in the first round,
  from bytes alone, and the second round was limited by the processors. It gave up with 357,000 pages missing and falling fast. Progress is now counted in pages.
- **Giving up just after a burst.** `heap` sweeps its memory for one second in three. Twice the wait ran out as the sweep ended and precopy was
  gaining again. Now it also has to be losing at that moment.
- **We took the late rounds for cheap.** Protecting a chunk again took 70 to 110 µs however few of its pages were dirty, and a profile put about half the scanner's time in TLB
  flushes. So one thread needs 0.3 s for a round over 8 GiB. Helper threads started for each stretch (`95ab07d`) brought a chunk to 30 to 50 µs, and eight were
  no better than four. Four lasting threads (`a420193`) are simpler, and were no slower. A third of their time then went to the outbox's lock, so they take chunks in groups.
- **The forecast used the rate of the late rounds**, which wait for the scanner. Postcopy does not, so it now uses the best rate seen, unless the link is full.
- **We took postcopy for as fast as precopy.** On `oltp`, 50,000 scattered pages took 0.25 s. In a profile, about 45% of all samples were the
  userfaultfd's wait queue lock, which each published page took to wake the guest. Pages are now published without waking, with one wakeup for a frame or a chunk. Together with
  merging a verdict's claims, that cut the verdicts from about 100 ms to 20.
- **Pacing lengthens a brief postcopy on a busy machine.** With it switched off, `oltp`'s took 0.17 s against 0.31, and at a quarter 0.013 against 0.14.
- **A round that follows without a gap nearly sent pages twice in one round.** A survey sorts the plan outside the lock, and the next round could begin meanwhile. Reading the code found
  that before it was committed to main; the sort now checks the round.

## Holding a nursery back

A database's pages should go early, since a copy is the base for cheap deltas. A nursery's should go last. The sample tells them apart: in a
nursery most pages are rewritten nearly whole. Its chunks skip the first round, and come last in the others. Before that, `heap`'s nursery went early in the second round, tied with
chunks that the sweep had dirtied, and was stale again by its end.

With `heap`'s nursery moved to the top of memory, skipping the first round sent 5.16 GB against 5.24, for a `wire_ratio` of 1.32 against 1.34 (one run each, busy).
That is a small gain, and within the scatter.

It does not help `heap`'s first round. That nursery lies at the lowest addresses and is written in order, so it looks cold, and has gone before the sample knows it.
