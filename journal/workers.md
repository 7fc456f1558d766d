# A few workers, and arming late

## The problem

At a9b7608 a page left through four scanners, a dispatcher, one of 16 writers and one of 16 readers of acknowledgements. With four cores for each agent the main job took 1.5 times the wire limit.
All memory was write-protected at the start, and while any such call runs each of the guest's write faults is a TLB shootdown. A KVM guest lost 0.5 s of work.

Figures here are single runs or small medians on a shared machine, for choosing between designs. [docs/results.md](../docs/results.md) has those from a quiet one.

## Workers

A worker scans, leases a stream, reads, hashes, seals and writes. One more thread polls all the sockets.

| question | options | why |
| --- | --- | --- |
| Whose workers? | The host's; or **each move's, up to eight** | Shared workers may never wait for one move's disk or turn. A queued move's workers sleep, which costs nothing. |
| How many run? | A fixed two; a tuner; or **as many as keep the sockets full** | A worker parks when no stream has room, and wakes another when half have. The last to park wakes first. A fixed two cost 1.45 CPU-s a GiB on `quiet`, against 1.35, and cannot serve deltas. |
| A frame that the socket takes only in part | Block; lend the socket the buffer; or **copy the rest** | `TCP_NOTSENT_LOWAT` leaves room for a whole frame once a stream is up to speed, and one byte queue serves messages too. |
| Versions | One for each chunk; or **the round, as before** | Nothing changes on the wire, so older agents need no second format. The price is that a round cannot start while a scan of the last is under way. |

Only the bold options were built, apart from the fixed two.

**The source's side did not come out shorter:** about 4,200 lines without tests, against 3,450. The fixes for connections and disks added 450, and the workers, with late arming, 290.

## Arming late, and holes never

The plan was to arm holes at the start and data just before its first read. Holes need no arming at all: a page that is still a hole has never been written, and `cachestat` says so.
That leaves one rule, in one function: in an unarmed chunk every page that is not a hole is dirty. The backlog did not change. The model check and the sabotage `UnarmedChunkTrusted` hold the rule.

The dirty log no longer knows the heat of unsent chunks, so the sampler gives it, as the mean over windows of 5, 21 and 85 samples. While few samples have changed, the wide windows put first what is far from any write.

`hot` as a process lost 0.03 to 0.10 s in place of 0.14. As a KVM guest it lost 0.24 s in two runs, about half of what a9b7608 was reported to, and QEMU's precopy lost 0.04 to 0.06. That is the floor which the study of KVM found for this design: two faults for each write once the hot set is armed.

## Publishing ahead made a brief postcopy longer

On four cores `oltp` had sent its last page 21 ms after the last scan, and the destination finished 84 ms later. Each scattered page took its own `UFFDIO_CONTINUE`, for a guest that stood nearly still anyway.

| the destination publishes | postcopy, 4 cores | 32 cores | `hot` |
| --- | --- | --- | --- |
| Everything, as it becomes final | 111 ms | 23 ms | 34 ms |
| Not the clean pages | 95 ms | 13 ms | 33 ms |
| **Only what the guest faults on** | **38 ms** | 15 ms | 33 ms |

So nothing is published ahead for the first 60 ms. Restoring huge mappings afterwards also fell, from about 200 ms to 55.

## CPU: the bar of 0.6 is missed

On the quiet machine `quiet` costs 0.72 of what it did at a9b7608, and `host` 0.66. Where we profiled, with RPS, `quiet` cost 2.0 to 2.2 CPU-s a GiB at a9b7608, and 1.2 to 1.45 now. `host` went from about 2.8 to 2.0. The gains are the missing hand-offs, no CRC under TLS, and no hashing of the first round for a guest without small writes.
Of 10 s on `quiet`, AES takes 1.6, four copies 1.9 and zeroing fresh pages 0.6. Interprocessor interrupts, wake-ups and the qdisc's lock take about 3; one wake-up costs some 10 us on this virtual machine.

| tried | CPU-s a GiB, against the same build without | |
| --- | --- | --- |
| Workers on the destination too, sharing a one-shot `epoll` (782696f, removed in 2c42afb) | 1.50 against 1.35 | Decryption was no quicker in a reused buffer, and `epoll`'s mutex was contended. |
| Decrypting into a 16 KiB buffer, then copying | 1.39 against 1.39 | AES fell by 0.36 s and the copy rose by 0.37. |
| Taking acknowledgements every 500 us, and allocating 8 chunks a wake-up | 1.35 against 1.21 | |
| Reading 512 KiB a call in place of 128 | 1.32 against 1.35 | Within the noise. |
| No allocating ahead | 1.29 against 1.35 | Within the noise. |
| 2, 4 or 8 streams | 1.44, 1.56, 1.33 against 1.55 | No trend. |

## Wrong guesses

- Decryption cost 1.7 times what encryption did, and we blamed sixteen cold buffers. A frame and its pages do not fit in L2 together whoever owns the buffer, so the misses only moved.
- We expected fewer streams to save a third, as they had for the old threads. That saving was the threads'.
- The lookahead for slow disks was first counted in batches, whose size changes with the link's rate. A reader found that this armed chunks far too early (60b3f7f).
