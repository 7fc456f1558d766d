# A pause with postcopy forbidden has the link to itself

**Problem.** Moves that shared a link of 20 Mbit/s paused for longer than their goal ([C18](bug-c18-no-postcopy-on-a-slow-shared-link.md)). [Three better forecasts](giving-up-by-the-clock.md) had not helped.
In `checks/findings/outsider/pauses-on-a-shared-link.py`, every pause missed its 100 ms.

## Two causes, and one was the test's

The first build of the fix still paused for 160 to 824 ms. Then we read the script's guest. When told to pause, it first writes flat out for 2.5 ms, to catch a page that the last scan loses.
That is some hundreds of pages, which this link cannot carry in 100 ms. Nobody had run the control, one source on an empty link, with the old code:

| the guest | its pauses, in ms |
| --- | --- |
| With that burst | 167, 230, 232, 289 |
| Without | 14, 38, 48, 51 |

So no design could have passed, and the three earlier tries may have been better than they looked. The script now turns the burst off. With it, 8 of 9 pauses still miss, by up to 268 ms: no forecast covers writes that begin after it.

What was left is decant's. The forecast was made on a shared link, and the others yielded only after it, for less time than their sockets take to empty. And behind their queue nearly every round straggled, so moves ran for up to 200 rounds.

## Options

**Enforce the goal:** resume a guest whose pause reaches it before the commit. It was not built, for three reasons.

- Precopy cannot go on afterwards. The destination's pages are final by then, its VMM has loaded a device state, and libvirt's Prepare is spent. Each miss would cost a whole new attempt, after a pause as long as the goal.
- Moves that complete today would never do so. A domain's device state alone can outlast the default goal, as it does in libvirt's own migration, and [C17](bug-c17-slow-streams-in-the-pause.md) demands that a move whose streams slow down in the pause completes.
- It cures nothing. On this link every attempt would meet the same queue.

**Reserve the link, and then forecast.** This is the choice. Each host gives its link to one move at a time, in both directions, since acknowledgements queue behind the moves that leave the destination.
The others stop, and say when their sockets are empty. A clean ping does not show that, since sockets in TCP's backoff leave the link idle too. The forecast counts only if it is made after that, with any queue that is left.

- A move needs two hosts. It takes them only once both have offered, and offers go in the order of the moves' IDs, so none waits for another in a circle.
- Rounds go on while the link clears, or a throttled guest would undo its convergence.
- Everything has a bound: 5 s to clear, 2 s for the last rounds, and for the pause [its goal](bug-co3-reservation-ends-in-the-pause.md). After that the others get the link for as long.
- A guest in postcopy is never stopped. One that starts its postcopy in another's pause can still lengthen that.

## Results

Three sources, nine moves in a run, no burst, a goal of 100 ms. The load was 50 to 75 on 32 cores unless it is given.

| | runs | pauses over the goal | longest, in ms | gave up | a run, in s |
| --- | --- | --- | --- | --- | --- |
| Before | 3 | 5 of 25 | 1,117 | 2 | 214 to 257 |
| Reserve once the forecast fits | 1 | 0 of 9 | 49 | 0 | 270 |
| Also when others' queue stalls a near miss | 4 | 2 of 36 | 180 | 0 | 119 to 165 |
| The same, at a load of 110 to 126 | 6 | 14 of 54 | 1,993 | 0 | 87 to 155 |
| The same, at `nice -n -10` | 4 | 0 of 36 | 69 | 0 | 137 to 152 |

The misses at a load of 120 were traced in the guests' logs. In 13 of 14 the time went while a process waited for its turn, since this guest waits for the checker at each step: one took 1.6 s to obey the pause.
In the other the pages took 100 ms, against a forecast of 87. The two misses at the lower load were not traced.

**A wrong turn.** At first any near miss reserved the link. But a round that only fills the sockets is short, and looks like one. A stop lifts the other guests' throttles, so each needless reservation sets them back.
In the outsider's `calm` at 20 Mbit/s (seed 77120, guests of 8 MiB, `--never 1`, one run each):

| | completed | did not converge | still active after 310 s | median pause |
| --- | --- | --- | --- | --- |
| Before | 12 | 13 | 0 | 351 ms |
| Any near miss, at a load of up to 128 | 15 | 5 | 6 | 96 ms |
| Only after a round that the link carries in a second | 30 | 4 | 0 | 44 ms |

That judge demands 3 MB/s of a link of 2.5, so it calls every such run stalled. The last had no other finding.

**The link's model** passed its 30 drawn fleets at once, and fresh seeds then found two faults that the figures above still have.
A move that had stopped for one reservation, and been told to go on, passed for stopped in the next: in 2% of the fleets. And a move that had committed with no pages left was waited for, each time for a second.
In 2 of 1,000 fleets a pause still meets a frame or two of a move whose own host is busy with a third. Such a trickle leaves the link idle, so it is waited for only for a second. We first blamed a stale reading of the sockets, which was a real gap but not the cause.

**The cost.** The link idles during such a pause. In `never` with no faults, at 400 Mbit/s, 70 s completed 103, 90 and 89 moves before, and 103, 87 and 91 after. It was not timed on a fast link, or with domains, whose pauses are longer.
With postcopy allowed no move claims anything, and no new message is sent.

Just before those two fixes, 1 of 18 more pauses missed the goal, at 126 ms. After them none of 18 did, at a load of 44: the longest took 91 ms.
