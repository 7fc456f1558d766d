# A move's bulk streams serve the next

## The problem

`many-small` moves sixty VMs, and each opened 18 connections: 1,080 TLS handshakes, each with a new thread on both hosts. In a profile on a Zen 3 the dialling threads took 315 of the source's 2,584 CPU-ms a GiB.
Only 53 of those were cryptography. Most of the rest was the threads themselves: page faults, and the TLB shootdowns of mapping and unmapping their stacks, which stop every other thread of the agent too.

## The options

| | for | against |
| --- | --- | --- |
| All moves of a pair of hosts share 18 connections at once | A move joins with one message. | A paused guest's frames wait behind another move's. A stall, a revocation that spares one move and not another, and each byte of a socket's queue would have no one owner. All of `core/source/pool` would change. Not built. |
| TLS resumption | Small. | It saves the cryptography, which is a sixth of the cost. Not built. |
| All 18 pass from move to move | No handshake at all. | A certificate would be checked once for a whole drain, and nothing would show that the path still works before a move relied on it. |
| **The 16 bulk streams pass from move to move** | A stream has one move at a time, so the pool, the scheduler and every rule about failures stay as they are. | Two handshakes a move, and a greeting on each stream. Moves that overlap each need their own. |

Because the control connection is always new, each move still checks the certificates, their dates and the revocation list in whole, and proves the path. A kept stream is taken only if it was shown the same certificate.
All sixteen greet from one thread, in one round trip.

## What keeps two moves apart

We first meant to give each use of a stream a number, and to check it in every write and close. Ownership does that with no check: a stream changes hands only if `Arc::try_unwrap` of its writer succeeds.
A thread of the earlier move that still has a sender keeps that from happening, and the stream is then closed. The earlier move's weak senders, and its watch for a revocation, die with the old `Arc`.
That watch matters: it spares a move whose handover has begun, which every finished move's has. So each move sets its own.

Behind that stands the label in each frame, which `Sabotage::ForeignFrameTaken` removes. The simulator gives some kept streams a frame of the earlier move, and finds the wrong page.

## The gain

`many-small` on an idle Zen 3, in turn, with one build. Every run is shown, and every page was right.

| | ratio | CPU-s a GiB |
| --- | --- | --- |
| With neither of these, nor [decryption in place](a-drain-at-100-gbit.md#what-each-change-gains) | 1.85, 1.75 | 3.87, 3.76 |
| With all | 1.64, 1.67 | 3.24, 3.28 |
| Without kept streams | 1.86, 1.66 | 3.64, 3.48 |
| Without: a cool guest's pause reserves nothing, if its pings meet no queue | 1.67, 1.77 | 3.24, 3.39 |

Dialling fell from 315 CPU-ms a GiB to 74.

## What went wrong

- **A kept stream that did not answer was dialled again under its own number.** The simulator broke that in 1,961 seeds: the old greeting arrived late, the destination then reported that number lost, and the source closed the new connection,
  which might have been its last. Such a stream now counts as a dial that failed, and its replacement has a new number. That also removed an event from the runner.
- An earlier account [guessed](cpu-time-of-a-drain.md#wrong-guesses) that the handshakes do not hold this drain back, since four streams were no quicker than sixteen. But four streams also allowed fewer workers.
