# One state machine for each side, and a simulator that runs it

## The problem

Two reviews in a row found VMs lost or hung with both hosts alive (F3 to F5, A1 to A5, S1, S2). All were in the threads round the handover: two
drivers, the session, the held copy. The model check ran the 25-line tables of steps, and a hand-kept copy of the rest. The copy had drifted, and had no
time and no single connection in it, so none of those bugs could have shown there. Each was found by a person who thought of the right faults.

## Options

| option | for | against |
| --- | --- | --- |
| Run the threaded engine under a deterministic scheduler, with fake sockets and clock | No redesign; sees thread races too | Every `Instant::now`, socket and lock needs a double. Not built. |
| One machine for each side, time and connections included, run by all three | One description | Clocks and connection ids make the model check's states endless. |
| **The same, with a part that knows no time (`Handover`) inside it** | The model check runs that part, and may take any timeout at any moment. The simulator runs the whole. | The model check does not see sessions. |

We took the third. `crates/core` has both machines, `status()` on each, and `recovery`.

## What changed in the engine

- The source's driver and its session thread became one runner, which polls the sockets. A step from the destination no longer crosses a thread.
- Every call to the VMM has a thread of its own. Before, the driver waited inside `pause`, so no timeout ran meanwhile, and a second thread had to end the throttle.
  A pause that hangs now ends the move after 10 s, and the guest is resumed when the VMM answers.
- Cancelling takes the machine's lock, so the latch between cancel and commit went. So did the bounded inboxes: a message is handled where it is read.
- A held copy keeps its session. It used to close every connection and dial again, which loses a guest if no new connection can be made. Its last scan may now
  come after tracking has ended, and then calls every page dirty.

The code did not shrink. The two drivers, the held copy, recovery and the destination's session had about 1,500 lines. `crates/core` has about 2,600 without the pool, which it took over,
and the runners 600. Every input and action is named and documented, where a driver used to call a method.

## What the simulator found

It was first run on machines that had passed the engine's tests and 40 chaos runs. All five bugs were in the old drivers too. Rates are of the first mix of faults.

| bug | effect | rate | fix |
| --- | --- | --- | --- |
| A `MoveControl` that was stuck on an old control connection arrives after a newer one. The destination then tells its steps on a connection that the source has given up. | The guest stays paused for 10 s, and the move fails. | 1 in 60,000 | It was repeated only at a stall. Once control has moved, every ping repeats it. |
| An acknowledgement that spanned an outage set the batch timeout to its cap. Sixteen dead streams were then tried for 3 s each. | VM lost | 1 in 60,000 | A stall during which nothing was acknowledged resets the latency to the median. |
| The greeting of a dial that had timed out arrives late, and ends the session that had replaced it. | The guest hangs if no new connection can be made. | 1 in 900,000 | A destination refuses a session number just below its current one. |
| With every connection reset, the source dialled replacements and a new session at once. The session closed the replacements, and then its own reply was lost. | The move fails. | 1 in 900,000 | A new session waits until the replacements have failed. |
| A held copy whose acknowledgements are lost sends the same frame for ever, and the destination took that for progress. | The move never ends. | 1 in 150,000 | A frame that makes no page final counts once. |

Still true: a move fails, with its guest unharmed, if the device state is the first large message on a control connection that drops those. The checker
first called that a violation (1 run in 400,000), and now excuses it. And a destination whose source has no `failover` takes pings for progress, so that move can hang.

[The independent check](independent-check.md) then found a sixth, which the checker's 8 s for recovery had excused. Dead streams were tried one at a time, 0.3 s each, so a postcopy timeout
of 2 s lost the VM in 5 of 150,000 runs. Now a batch that times out with nothing acknowledged is hedged on each idle connection, 20 ms apart. Four of those five seeds end well. The fifth still
loses its VM, to two timeouts of 0.8 s in a row. With the checker's allowance cut to 2 s, 1 run in 300,000 loses a VM and 7 keep a guest waiting. We hoped that hedging would replace the
reset of the latency, but a simulated run then spent 3 s on the streams, 3 s on the urgent connection and lost its VM, so both stay.

A seventh showed once in the next million fresh seeds. Each replacement got its trial batch just before it became the control connection, so its `MoveControl` was stuck behind a large
frame, and no acknowledgement ever came, though two connections carried pages. While the control connection is down, a replacement now gets no batch.

## The old bugs, put back

Each is a `Sabotage` of a line or two. None has a scenario. "Runs" is about how many it takes to find it.

| bug | switch | runs |
| --- | --- | --- |
| F3 | `RedialsEndSession` | 250 |
| F4 | `FetchesTrusted` | 360 |
| F5 | `PingsAreProgress` | 100 |
| A1 | `AnyMessageIsPong` | 170 |
| A2 | `SessionWaitsForFinals` | 14,000 |
| A3 | `TimeoutCloses` | 70 |
| S1 | `HoldEndsAtLoaded` | 12,000 |
| S2 | `RetransmitsOnUrgent` | 80 |
| Two copies | `OldRecordTrusted` | 140 |

The machines no longer have the shape in which those bugs were written, so each switch restores the bug's rule, not its text. A1's second half, a watchdog that ran only
after a pong, has nothing left to attach to. A2 is the wait for the bitmap alone.

## Speed

835d2c3, the commit before the rewrite, and ac720fc ran in turn on a quiet 32-core EPYC, under ac720fc's lab, through `scripts/compare`.
**ac720fc also has the later work on compression and the link,** so no difference can be put down to the rewrite alone.
There were six rounds, each with fresh seeds that both builds shared. All 36 runs were `ok`, every page was checked, none was wrong, and no run is left out.

Medians of six, with the worst run in brackets. A figure of a VM is that of the run's worst VM.

| workload | commit | wire ratio | pause, ms | lost work, s | fault p99, us | CPU-s a GiB |
| --- | --- | --- | --- | --- | --- | --- |
| host | 835d2c3 | 1.105 (1.116) | 5.1 (7.2) | 0.08 (0.14) | 4,287 (5,119) | 3.50 (3.79) |
| | ac720fc | 1.095 (1.101) | 6.1 (8.1) | 0.08 (0.16) | 4,671 (9,172) | 3.47 (3.80) |
| oltp | 835d2c3 | 1.161 (1.170) | 3.4 (5.3) | 0.03 (0.06) | 1,679 (2,431) | 3.52 (3.90) |
| | ac720fc | 1.166 (1.170) | 3.4 (5.1) | 0.03 (0.04) | 1,055 (2,367) | 3.70 (3.87) |
| fault-storm | 835d2c3 | 1.202 (1.211) | 3.8 (4.1) | 1.48 (1.58) | 895 (1,023) | 3.67 (3.79) |
| | ac720fc | 1.207 (1.303) | 3.3 (3.5) | 1.44 (1.69) | 871 (943) | 3.63 (3.77) |

**The new commit is worse in places.** None of its medians in the table is worse than the old commit's worst run, so six runs cannot tell these from noise, but they do not show "no worse" either.

- On `host` the median pause is 1 ms longer and the fault p99 9% higher, each in four rounds of six. The worst pause, lost work and p99 are worse too. All three are from the
  first round, in which this virtual machine waited 35 s for its host's CPUs, against 3 to 11 s in the others.
- On `oltp` the median CPU is 5% higher. On `oltp` and `fault-storm` the median wire ratio is 0.005 higher.
- One run of `fault-storm` had a ratio of 1.303 and lost 1.69 s. Its link was 87% used, against 93% or more in the others, whose ratios were 1.193 to 1.214. The cause is not known.
- Outside the table, `extra_busy_s` on `host` rose from 0.78 (0.92) to 0.92 (1.06), and was higher in five rounds of six. That is the likeliest to be real.

Both commits miss two older bars: 0.1 s of lost work in the worst run of `host`, and a fault p99 of 500 us on `fault-storm`.

## Wrong guesses

- **That even faults would do.** A2 and S1 first showed in 3 of 200,000 runs, since most faults ended a move before its commit. Each run now draws its own mix and its own
  window of the handover, as in swarm testing, and they show six times as often.
- **That a new session is needless while the destination knows the old one.** We first removed that trigger, and the simulator agreed. An engine test, whose network resets
  every connection that joins the old session, lost its VM. The trigger is back, behind the replacements.
- **That any stall should shorten the timeout.** The simulator has no overloaded hosts, and was content. On the emulated machine, beside a load of 80, a move then crawled until a
  test gave up. With its four CPUs on one core, one run of two took 57 s, sent every page twice and started about 140 threads, most likely to dial replacements. Now the timeout stays
  while any acknowledgement comes, and three runs took 21 to 29 s with none of that. The sample is small. A second test failed on that machine at the same time, before any move:
  its agent did not answer the controller in time.
- **That the checker would be the easy part.** Most early reports were its own: it counted a socket as usable that a dead agent had accepted, judged a failure when it was
  shown and not when it was decided, and expected a move to cope with a path that lets only control connections be dialled, which no real path can tell apart.
- **That reading and acting on one thread would change no test.** One test of floods stopped the driver and wrote to the control connection, which now nobody reads. It became two.
