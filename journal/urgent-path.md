# The urgent path

A fault that needs the source passes three threads: one reads it and asks, one on the source answers, and one places the answer. All three stay
awake for 2 ms after their last work. The figures are single runs of `fault-storm` on a busy Xeon; [docs/results.md](../docs/results.md) has medians.

## The longest faults all came in the first 16 ms

We logged every wait with its time. The worst, 9 to 16 ms, came while sixteen streams gave their verdicts, each under the outbox's lock, which a
fetch took twice. A fetch needs nothing from behind that lock: the guest is paused, and the kernel knows what is a hole. It only saves sending the
page again. So it now skips that saving if the lock is taken, and the longest fault fell from 14 to 19 ms to 2 to 3 ms.

We had guessed the scheduler. Real-time priority, a nice value of -20, and spinning without yielding all left the longest fault at 8 to 15 ms, and p99
within its noise. The threads do keep a nice value of -15, for hosts with few cores; there they also sleep instead of spinning.

## Most of the rest was a queue of our own

With the link less than full, the median was still 220 us, against 57 us at the end of postcopy when faults are few. Eight guest threads brought
30,000 faults a second, and each stage took tens of microseconds for one. The source now answers all the fetches that are waiting in one frame, and
nobody is woken to publish a chunk that has nothing hidden. The median fell from about 205 to 170 us, and on the EPYC from 391 to 231.

## The pace left no room

Answers to faults were 3% of the link, and the pacer did not count them. It also aimed at the whole of the measured rate. With the pace fixed by hand, p99 was 495 and 895 us
with the link 99% full, answers included, and 479 and 383 at 96%. Answers now count, and the pace aims at 97%. The scheduler's tests ask a paced link for 93% where they asked
for 95 to 97%; the bar is 90%.

Counting them had a flaw that only [separate machines](separate-machines.md) showed. After a cut the pace was at its lowest, faults outran it, and the debt closed the link to bulk
traffic for minutes. That was the third debt without a bound in this scheduler. They now have bounds and tests, and so has a fourth that we then went looking for.

## Waiting by reading got in the way

With that, the median p99 of five runs was 511 us. A profile showed the thread that asks for pages *asleep* on the socket's lock, held by the thread that waited for answers
by trying to read. It now waits with `poll`, which takes no lock. In four alternating pairs p99 went from 527, 623, 447 and 391 us to 503, 415, 383 and 367.

## A slow destination beside a fast one

Pacing steers the whole link by one rate, so a guest arriving on a 1 Gbit host met that host's queue: p99 was 11 ms on `more/slow-postcopy.toml`. We
had guessed that each path needed a pace of its own. The cause was simpler: the least window, 1 MiB, is 8 ms of such a path.

A window that closes in on every hurried path cured it (2.3 ms), but in the simulation it hid the queue from the pacer, which then ran away. So only a
*byway*, a path under half as fast as another in use, gets the narrow window, and the fast path's pings steer the link's pace.
