# An independent check of the promises

The tests were written with the code, so they share its blind spots. This check began by reading the engine, the agent and the controller for
what those tests never do, and then tried the system with a guest, a recorder and a judge of its own. `make soak` repeats it in six minutes. Until [it was renamed](lab-structure.md) this soak test was called the *inquest*, as it is below.

## What is promised

The [promises](../docs/promises.md). That without an operator: a bad stream is replaced; a cut in postcopy is waited out; either agent may be
killed at any instant; old or empty records give neither two copies nor a false status; a VM can be moved again after any failure; and an abort
leaves it at full speed. And from the documents: `stayed` and a successful cancel are binding, `lost` means dead, `vm stop` kills every copy, and a
name is unique in the fleet.

## How it checks

Chaos starts a fresh fleet for each run, drains it once, and has its guest judge its own pages. `decant-lab soak local` differs in each:

- **One fleet lives on.** Six VMs of 12 MiB move among four hosts without a break, so each fault meets second attempts, old records and a
  controller that has been restarted. Operators cancel, hurry, stop and boot, knowing only the API. A host that is called drained loses its power at once.
- **The guest judges nothing.** It writes down every read and write. The judge replays them across all of a VM's copies, and each read must give
  the last write. It then holds every answer of the API against those diaries, and reads `/proc/PID/smaps` for tracking left on or huge mappings missing.
- **Up to three faults overlap,** aimed at a handover. New ones are: an agent killed four times while it recovers; records put back under live
  guests; a host that the controller cannot hear, but that hears it; and a controller that is frozen, or returns with an old or empty store.

The judge can fail: with the last scan skipped, a zero marker dropped, or the source resumed after the commit, ten seconds were enough.

## What it found

On the code as it stood, all eight runs of 150 s failed. Some of what follows showed only once the first finding was fixed.

1. **Two copies ran, in six of the eight.** In each, a source's records had been put back to before its commit, so it resumed a guest that it had
   handed over. A destination put back likewise killed a VM that had arrived whole. The model had shown the first, and the answer had been a rule:
   never restore `state_dir`. The options were to keep the rule, to refuse to start (which strands every VM on the host), or to keep the step where it
   cannot be older than the guest. Each step is now also an extended attribute of the RAM file, and a new agent takes the later of the two.
2. **`vm stop` succeeded while the VM ran on.** A new controller had never heard from the source, and killed only the incoming copy. It now refuses
   while a silent host may have the VM.
3. **A living VM was called `lost`,** in two ways. A source that forgot an attempt was taken to have lost the VM, though the destination might have
   it. And a destination that returned to a record from postcopy called a guest dead that had long since moved on. Both are now `in-doubt`.
   A third way was found later: a rewound destination called an old, completed move `lost`. It now counts an arrival as completed once a later
   attempt has begun on its copy (`witness.rs`).
4. **A living VM was listed as `failed`.** A dead copy from an earlier move stayed on its host for ever, and was all that a new controller could see.
   Such copies are now cleared away, and the list says when another host may have one.
5. **An agent aborted,** once. Its link had measured a rate of zero, and the pacer divided by it. The paced rate now has a floor.

Two more came from reading, and have tests, but no run met them:

6. **A boot that went unanswered could be repeated on another host,** so that two VMs of one name shared their disks.
7. **`vm release --resume` was accepted while the destination was silent.** An operator can know that the VM never ran there, but a frozen
   destination with the commit in its socket runs it on waking. That host must now answer, or be removed.

Every wrong page came with such a second copy, and no host was ever falsely called drained.

After the fixes, six runs on fresh seeds found no breach: 633 faults, 8,646 requests, 2,443 handovers, 140 drains and 13.9 million reads.

## Changed fault tests

Each was run against an engine with its safeguard taken out.

| test | without | result |
| --- | --- | --- |
| `with_postcopy_forbidden_every_page_comes_before_the_commit` | the wait for the last page | Fails, as it should. |
| `a_round_5_copy_held_back_until_round_6_was_sent_does_not_win` | the fence | Fails. |
| `a_stream_that_stalls_is_replaced` | the watchdog | Fails. |
| `a_stream_that_flips_a_bit_is_replaced` | the checksum | **Passed 5 times in 25.** Since frames are compressed, its flip could spoil the LZ4 block, which is refused anyway. It now flips a page's contents, and failed 20 times in 20. |

The tests of a reset, a flip and a stall had been one test, with all three in one move. That case is back beside them.

On an overloaded machine the round-5 test often failed to force its case: 12 times in 96, with 48 at once on 12 cores. The fault was the engine's.
A stuck stream acknowledges nothing, so it was never rested, and while the others rested it was given all the work. It now counts as slow, and the
unchanged test failed 4 times in 192. The test was at fault too: it wrote from the wiretap, and a late thread made the rounds skip its page.
It has since been rewritten so that the guest writes as each round protects, and forcing the case no longer relies on timing.

Chaos's newer draw has more kinds of fault and more pairs. It is narrower in one way: a fault in precopy comes in the first 50 ms, not 100. The
inquest strikes at any time. The verdict's excuse for a guest that dies on a full tmpfs is a real loosening, but a narrow one: it needs holes, a full
tmpfs at the moment of death, and no engine that gave the guest up. It does not check that the signal was `SIGBUS`.

## The repeat, by a second reader

After the last fixes, a second reader ran six fresh seeds on the release build of `f2f6cee`, at a load of up to 180: 717 faults, 12,420 requests,
4,616 handovers, 222 drains and 16.0 million reads. No page was wrong, no second copy ran, and no host was falsely called drained. The judge covers
every promise but the fifth, since no peer is mismatched. Of the fourth it does not time the grace.

**Five runs were `ok`. Seed 909970 broke promise 7: a living VM was listed as `failed`, with no word of doubt, in one answer.** It had moved from `a` to
`c`. Then `a` crashed back to old records, and the controller lost its store. The list was answered when `a` and `b` had been added again and `c`
had not, so `a`'s dead copy was all that the controller could see. The next answer, 48 ms later, was right, and nothing acted on the wrong one.
But it would stand for as long as `c` was left out, and `a` had reported an `in-doubt` move to `c`, so the controller could have known better.
It now names such a host in the reason. Records too old to name it cannot help, and [the promises](../docs/promises.md) say so.
After that fix, the same seed and five fresh ones were all `ok`: 674 faults, 12,577 requests, 4,386 handovers, 184 drains and 16.0 million reads.

The same reader went through the other changed tests:

| change | as strict? |
| --- | --- |
| The round-5 test, rewritten | Stricter: the old copy now waits for round 7 too, which could have covered it up. It passed 20 times in 20 under that load. |
| The bit flip | Stricter: only the checksum can catch it. |
| `stragglers.toml` | The assertions are the same. But the sabotage now also stops slow streams resting, and the sound run does not, so the pair differ in two things. It shows that the checker sees a stale page; the round-5 test is what holds the fence. |
| A crash that is still landing excuses a loss | Looser, and rightly. In chaos run 1554 the state was loaded 0.17 ms after the crash was noted, and the guest died 4 ms later. The excuse needs a crash of one of the two hosts, under 0.5 s old and not yet healed; a test holds both limits. |
| QEMU's links at 0.4 Gbit/s, not 1 | Yes. No assertion changed, and each fault waits for its phase. |
| The full tmpfs | Stricter. With no fault, its postcopy took 0.69 to 0.84 s in three runs, so only a real wait passes 5 s. |
| `host remove` before the wrongful resume | Yes. The controller now demands it, and the checker must still find the second copy. |
| The drain test without its overtaken report | No, but that case is gone: reports come on one ordered stream, and `link.rs` drops those of a stream that it has given up. No unit test holds that guard. |
| The frozen leader | Only one version was ever committed. Nothing makes sure that its request is in the socket before the leader wakes. |

## Later changes, by a second reader

These were read, not run.

| change | as strict? |
| --- | --- |
| A lost VM must be listed even after its host crashed | Stricter: an excuse was removed, and a test holds that. |
| Two state tests stop the VM in their set-up | Yes. They need a free name, which now takes a `vm stop`. No assertion changed. |
| The leader that is cut off from etcd | It shows that a drain that cannot be saved moves nothing, and that the leader commands nothing once that save has failed. With nothing to save, it may still obey `vm migrate` for as long as its lease lasts. |
| Each controller in a Unix group of its own | Yes. It only marks their packets. |
| The cut remembers a controller's ports | Stricter: a closed socket has no group, so its last write got through. The test failed because it was not cut off, and is unchanged. |
| The inquest's judge, rewritten for separate machines | Yes on one machine, where clocks have no doubt and no disk is erased; and it now finds forks with no clock. One thing is looser: it knows a leftover process by its pulse, so it would miss one that is stopped. |

The same reader looked for a history in which the controller discards the only good copy, and found one. A held copy was discarded if any
host had a dead copy of that name with as high an epoch. But epochs start from the clock of the host that boots a VM, so an earlier VM of the name
can have a higher one, and it comes back when a host's records are put back or a lost store is filled again. It even outranked the destination's
word that the guest never ran. Now the dead copy must have the very epoch, and be on the move's destination if that is known. The price: a held copy
whose VM moved on and died further away, with no word from its destination, waits for `vm stop`.

## The last repeat

After the new record layer, the writers, the pacing and the controller's roll, a reader who wrote none of them repeated the check on release builds, with fresh seeds.
**No run found a breach,** and none was repeated or left out.

| commit | runs | faults | requests | handovers | drains | reads checked |
| --- | --- | --- | --- | --- | --- | --- |
| `852e81d`, with nothing else on the machine | 18 inquests, six at a time | 2,080 | 40,878 | 15,561 | 627 | 47.9 million |
| `9462d87`, the last change to the engine, at a load of up to 208 | 6 inquests | 673 | 10,171 | 3,244 | 159 | 16.6 million |
| The same, at the same time | 500 chaos runs | 1,223 | | 1,891 moves | | |

The first seeds were 388782, 657784, 678946, 993459, 888807, 435534, 609913, 513254, 318053, 14115, 499713, 955753, 547079, 123393, 591834, 764845, 561463 and 833816.
The last were 801574, 581601, 36846, 506783, 516281 and 936252, and 984796 for chaos, whose faults cost 273 VMs, each as the promises allow.

The judge still holds promises 1 and 2 (`life.rs`), 3 and 4 (`losses.rs`), 6 (`fork`, `rival`) and 7 (`claims.rs`). It leaves these to others:

| promise | held by |
| --- | --- |
| 5 | `a_peer_with_another_zero_page_format_is_refused_before_any_page`, `a_mismatched_peer_is_asked_and_gets_no_page`, and the chaos runs that draw such a host |
| 4: the guest is killed within the grace | The verdict's `lingering` |
| 4: a lost VM stays listed. To the judge, one that vanishes is no breach. | The verdict's `untruths`, and `a_vm_that_died_with_its_host_is_listed_by_every_leader_until_it_is_stopped` |
| An old store is found out | `lab/tests/lab/stores`. The inquest puts one back, but only checks that no promise breaks. |

**The inquest missed a bug.** `852e81d` had [the pacer's debt](separate-machines.md), which stalled two hosts on separate machines, and yet it passed 18 times.
The inquest has no measure of progress, and sees a stall only if a move is still stuck at the end. What vouches for that fix is a test of the scheduler, and the failed run repeated.

These changes were read, not run. None loosened a rule of the judge or the verdict after a failure.

| change | as strict? |
| --- | --- |
| A paced link must carry 93%, not 97, 96 or 95% | No, but justified. These test speed on a simulated link, with no fault, and the pace now [aims at 97%](urgent-path.md) on purpose. Scaled to that aim they would be 94, 93 and 92%. The limits on the queue, and the 97% of an unpaced link, are unchanged. |
| Leftover processes are known by their pulse | Looser, since a judge cannot read another machine's `/proc`. It misses only a process that is both unlisted and stopped by a signal. Only the lab sends one, and a paused guest keeps its pulse. |
| `apart` aborts the rollout that is under way at `--seconds` | Looser in one way: a later rollout that sticks in the last three minutes is aborted before it counts as stuck. The first is never aborted, and the fleet must still come to rest. |
| `apart` counts a move that a fault met only once | Yes. That count has no part in the verdict. |
| The pacer's debt is bounded | No test was changed. One wait still has no bound of its own: the link rests for as long as the shorter of two slow pings took. That can cost only time. |

## The fixes of the seventeen findings

A reader who wrote none of them went through c4d8218..01fa5f9. [Each finding's test](findings.md) was run on the old code. All figures are single runs, at a load of 70 to 140 on 32 cores.

| changed test | as strict? |
| --- | --- |
| `a_new_controller_catches_up_and_then_cancels_a_half_told_attempt` | Stricter: the retry must come at once, not after a second. |
| `a_vm_is_not_simply_called_dead_while_…` | Stricter: the state must be `unknown`, not `failed` with a note. |
| The inquest's judge | Stricter: no doubt excuses `failed` any more, and a final outcome may not change. `unknown` is never a falsehood, but a fleet that lists one does not count as at rest. Its operators now stop a failed VM with `--if-failed`, so only their whims try a plain `vm stop`. |
| The lab's verdict | Yes. Each new excuse needs one of the new faults, and harm to one connection still excuses nothing. A live VM that is out of reach may no longer be `failed`. Promise 8 is not judged while a link is slowed or a tmpfs is full, and its limits catch only hangs. |
| Chaos's draw | Wider, and so thinner for each old fault: 40% of link faults strike a whole host, where 60% did. |
| `linux_notices_wrong_pages` | Stricter: Linux must report the very bytes. It now spoils only pages with a pattern, so that the guest lives to tell. |
| `Host::processes` | Yes. It finds all that it did, and sandboxed QEMUs too. |
| The three `strangers_from_…` | **Looser:** any reply passed, a refusal too. They now keep the session alive and demand acceptance, and fail on c4d8218. The greeting must still come within the handshake's 3 s. |
| `a_lost_verdict_is_made_good_with_data`, replaced | Yes, for the new rule: a lost verdict goes again as it was, its late acknowledgement counts for nothing, and nothing is settled until then. |
| The model's `LoseAnswers` | A new fault, so nothing was loosened. The repeated fault that was added to it is what the destination does whenever fetches change their route. But it makes the fault blind to F4's other half: with fetched pages no longer owed again, the model still passed. Only `a_fetched_page_goes_last_and_is_owed_until_it_is_acknowledged` was seen to catch that. |
| `nonsense.rs` | **Looser:** the untagged `Fetch` of the first release was no longer sent. It is back, and the tagged one also comes on the control connection. |
| `net/tests.rs` | Yes. But nothing tested the new limit that it lifts. `only_the_control_connection_takes_large_messages` does. |
| `golden.rs` | **Looser:** it wrote the features' names itself, so one could be renamed unnoticed. It now checks that they are still offered. |
| The two assertions on `fences` | Yes. One could not fail, and the other's five rounds follow from the copies that the test has seen. |
| `vmm/tests/qemu.rs`, split up | Yes. Its assertions are all still there. |

### The paging test

Its first form failed, and was then made gentler without ruling out a hang. We restored that form, raised its limit from 60 to 400 s, and printed each move's progress, asking every 2 s and not every 5 ms.
**It crawls, and does not hang.** All 16 moves completed with every page right, in 12 to 114 s, and three took over 60 s. The longest stall was 17 s, in postcopy, and the status showed it.
The test's own requests then took up to 20 s as well; we did not trace which threads waited for what. That form is now `make paging`, with the 400 s.

It needs a machine with cores to spare. At a load above 120, both tests of `make paging` failed in their first move, and so did one of the two that had passed, with the very same programs.
Each time the engine saw no progress for 10 s, gave the move up, and left the VM on its source. So `make paging`, as committed, has not yet been seen to pass.

**The gentler form is a timed test, and it failed all 9 times that we ran it on this overloaded machine:** twice with the engine as it was before this review, and seven times with the review's changes.
Eight ran out of their 60 s, and in one the destination heard nothing for 10 s. We traced three, and in each the bytes sent kept rising. Its limit and workload are unchanged.
Part of the time is the engine's: with postcopy forbidden it will not pause while acknowledgements are more than 20 ms apart, however loose the goal. One move was still
in precopy with 120 KB left and a goal of 8 s. That is not fixed.

### The engine's failover

Reading found no way to a wrong page or a second copy. It found three faults with a peer of the first release, each now with a test in `engine/tests/engine/old_peers.rs` that failed first:

1. A fetch that an old source took 500 ms to answer closed its whole session, where the first release waited. If new connections were blocked, that would have cost the VM. The limit is now 3 s.
2. When an old source's urgent connection broke at the destination alone, the session went on. That source never resends a fetched page, and its pings passed for progress, so the guest could wait for ever.
3. If an old destination took the control connection and no stream, the move never ended: nothing was in flight, so each pong counted as progress.

Chaos then ran with every other host on the first release, so that VMs moved both ways: seeds 418201 and 418202 before those fixes, and 550731 and 550732 after them. In 500 runs, with 1,227 faults
and 1,844 moves, no page was wrong and no second copy ran. **Five runs lost a VM against promise 4.** In each, the destination was of the first release, new connections were blocked, and the control or
urgent connection broke. That release then closes the session, so promise 8 holds only when both hosts have `failover`.

With new hosts alone, 150 runs of seed 550733 broke no promise. One failed all the same: an idle agent died of `SIGTERM`, which the lab does not send, and we did not find who did.
One inquest, seed 731904, was `ok`: 100 faults, 367 handovers and 2.7 million reads.

A peer with a ticket could also grow an agent's memory without bound: 64 MiB of one repeated message made it grow by 64 to 212 MiB, in five ways (`floods.rs`). And a VMM could
[kill the agent by truncating its RAM file](truncated-ram.md). The controller was suspected of mishandling `paused`, and does not; a test now holds that.

`a_bulk_page_in_flight_does_not_undo_a_write_that_followed_its_fetch` failed to force its case in 6 of 156 runs. The page's batch had queued behind another that the test holds,
and was retransmitted on the urgent connection. The test now holds a later batch, with the same assertions, and passed 300 times in 300. That change has had no second reader.

## After deltas, rounds without gaps and the new link

A reader who wrote none of them checked the release build of `f015051`, on fresh seeds, at a load of 60 to 215. **No run found a breach,** and none was repeated or left out.

| runs | seeds | faults | moves | also |
| --- | --- | --- | --- | --- |
| 4 inquests | 47689, 111385, 247327, 990295 | 423 | 2,736 handovers | 7,326 requests, 120 drains, 10.7 million reads |
| 2 inquests with small writes | 478172, 812635 | 210 | 1,837 handovers | 4,851 requests, 69 drains, 5.5 million reads |
| 500 of chaos | 636905 | 1,251 | 1,917 | 1.3 million deltas, of which 95,243 were refused; 235 VMs lost, as the promises allow |
| 48 of chaos, `--throttled` | 272105 | 165 | 197 | 18 VMs lost, likewise |

The inquest's judge is unchanged. It holds promises 1 to 4, 6 and 7, but not the fifth, nor the timing of the grace. Of the eighth it sees only a move that never ends; chaos judges the rest.
Its guest rewrites whole pages, so it hardly tests deltas. For the second row the guest was changed, for those runs alone, to alter at most three blocks of a page. We did not count its deltas.

**One bug, from reading: the new link had lost the old bounds on its pacer,** and the tests of them. A capacity measured during a crawl, or the bytes stuck behind a cut, or three late pongs
closed a path that had recovered. In three new tests in `link/tests.rs` it stayed closed for 676, 28 and 5 s. Past the grace, that could cost a VM in postcopy. Pacing now holds a frame for at most 100 ms.
No run met it, and the simulation passes with and without the fix.

Reading found no way to a wrong page:

- **The scanner.** A chunk is in a round's plan once, only one thread takes it, and a round rolls over only with no scan under way. Each thread waits for the disks itself. A scan that fails after precopy has ended still prevents the pause.
- **Deltas.** The patched copy is private, is checked against the digest, and then passes the fence like any page. A refused page stays unacknowledged, and a restarted agent has no bases.
- **Releasing in pieces.** Only a guest that has all its pages is released, and the next move waits for that. A piece that is not tracked fails a scan, and does not pass for clean.

| changed test | as strict? |
| --- | --- |
| The old scheduler's tests | **Looser,** as above. Two of the three guards against stalls had gone, and are back. The link's use is now asserted at 1 to 25 Gbit/s and up to 4 ms, where it was up to 100 Gbit/s and 20 ms. Nothing replaces `the_end_of_pacing_lets_no_burst_loose`, or the bound on the queue of an unpaced link, which is now TCP's. |
| Four engine tests at a time | **The same assertions under less load.** With 32 at a time, on a machine that was overloaded already, 11 of 216 failed, and none on a wrong page. Six were tests of deltas that did not get the deltas they expected, three gave up waiting for a timeout, one lost an old peer's session and one read a rate of zero. We did not trace them. With four, all 72 passed. |
| `a_delta_that_overtakes_its_base_…` | **Looser:** any later whole copy passed. The whole copy must again be in the refused delta's own round, though that may be any round. It passed 60 times in 60. |
| `a_new_session_pings_without_waiting_…` | Stricter: no ping of the old agent can be counted, where a sleep only made that unlikely. |
| `a_bulk_page_in_flight_does_not_undo_…` | Yes. Another frame is held, and the assertions are the same. |
| `Frame::copy_of` | Yes. A delta counts as a copy, so no fault misses it, and it passes for no byte that a test expects. |
| `strangers_…`, `nonsense.rs`, `golden.rs`, the model, the interleavings, chaos's forty runs | Stricter. Cases were added, and none removed. |
| Paging | Yes. The moderate form has the same guest, link, steps and 60 s. The relentless form is not in `make test`. |

## The changes since a9b7608, by a second reader

A reader who wrote none of them compared every test of a9b7608 with its form at 45464ca. They were read, not run, unless a figure is given. No fleet file was changed,
and no assertion on a page or on a second copy was loosened.

| changed test | as strict? |
| --- | --- |
| [The engine's replaced tests](engine-tests.md#tests-that-were-replaced): deltas, round 5, holes, the stalled urgent connection | Yes. The refused delta must now be resent whole in its own version, and whole pages are compared, not one byte of each. |
| Graces of 0 to 1.5 s, now 10 s | A limit raised after a failure, and rightly: the failure was in the set-up, and each cut still outlasts the grace. None of them timed it. But they were the engine's tests of so short a grace after the commit. |
| `Pair`'s pause goal of 5 s | Likewise. Only `postcopy = never` reads that goal, and the tests about it set their own. The others may now have fewer rounds. |
| `strangers_…`, `an_old_source_…` | A little looser: a set-up that is late is repeated even if the engine made it late. No refusal is tried again. |
| The checker and its unit tests | Stricter throughout. Each changed case had passed on an excuse that is gone. |
| Chaos's fifty runs, and the draw's test | Yes. The seed is the same, the draw is wider, and about forty runs still start from a mixed fleet. When run 31 failed, the engine was fixed. |
| Two fault files judged by `postcopy_s` (1506415) | **Looser:** `fault-mtu-and-cut` took 14.6 s with its cut of 4 s, so it would pass 8 s without. Both must now also show that every fault acted. |
| The watchdog's two unit tests | **Looser:** they went with it, and nothing held the pool's resting of stragglers or its adaptive timeout. Two tests in `pool/tests.rs` now do. |
| `FetchTimer`, the scanner's stretch, the hashing of round 1, the model's kernel, `is_stopped`, `is_throttled`, the FUSE and attach rigs | Yes, or stricter. Each follows a change of design. |
| Four fleet tests given the source's report; jitter without RPS; the agent's teardown; the doctor's one warning; the console's trim, now awaited | Yes. Only the set-up changed, or the expected answer. RPS was off before too. |
| `a_hot_vm_waits_for_the_slow_paths_…` | Removed with the planner's rule. The link now holds slower moves back: `a_converging_move_has_the_link_to_itself_only_if_others_crowd_it`. |
| The link's older tables | The same limits, on a simpler model. Jitter in slots is gone. The oldest move has the link from 0.3 s, not 0.2, since the trials come first: from 0.2 it gets 80%. A window that was narrowed without need is restored. |
| The link's new `sharing.rs` | **Limits were raised as the code changed.** A fault's p99 queue went from 15 to 20 ms, and is 16.6. The longest at a fresh destination went from 20 to as much as 67 ms, and is 31. That limit is 40 again, and the rate is again judged in the first second, except at 16 ms of jitter. |

### The link's simulation

It was replaced by a smaller model, in `link/tests`. **The reader does not agree that this covers the scheduler as strictly, and the bar of 1 path in 100 is not met.**

- `moves_rarely_starve` passes on its 200 fixed seeds, and 2 of seeds 0 to 400 starve. But of 1,000 fresh ones, from 377843313, **26 starve.** So the fixed seeds flatter the scheduler.
- That 2.6% cannot be compared with the old 6.4%. The model has no packet loss, no congestion control, no competing TCP or unresponsive traffic, no late wake-ups and no bytes of faults. Its buffers start at 1 ms, not 0.1, and its RTTs end at 20 ms, not 50.
  No table and no fleet file has a foreign flow, or loss above 0.01%.
- It adds several sources to one destination, and the tables cover trials and handovers, which nothing did before. Every old table was kept.
- The test that the measure can fail had been dropped. It is back, in a simpler form.

### Waiting for disk reads in `/proc`, and the tracer

Reading found no practical way for a read to land after the wait. A running thread counts as reading, a refusal to read `/proc` fails the move, and a thread's count of calls rises only when one returns.
Linux AIO on an earlier release's VM shows on its command line and gets the drain, and io_uring cannot be configured. Each part of a qcow2 read is a `pread` of its own, and decompression writes through the page tables.
The tracer adds no signal, and passes on one that it intercepts. Three corners remain, none of them seen or fixed:

- A thread that exits as the kernel reaches it can be left out of a listing, along with the next one. If exits hid that next thread from two listings in a row, the first in this way, its read would be missed.
- A signal that reaches a vCPU between `PTRACE_SEIZE` and `PTRACE_INTERRUPT` is lost if the tracer is then killed between `waitpid` and `PTRACE_DETACH`.
- The freezer of cgroup v1 holds back `SIGKILL`. If it freezes the tracer in a slice, and not the VMM, the vCPUs stay stopped until the thaw.

## After the workers, the new connections and the link's trial

A reader who wrote none of them checked the release build of `7b74565` on fresh seeds, at a load of about 25 to 70. **No promise was found broken, but one run on separate machines is not `ok`,** through a gap in the judge (below).
No run was repeated or left out.

| runs | seeds | faults | handovers | reads checked | deltas |
| --- | --- | --- | --- | --- | --- |
| 5 inquests, one in plaintext | 449128, 194527, 294311, 366796, 510264 | 540 | 4,141 | 13.3 million | over 34,000 |
| 3 with a changed guest, one on unlimited links | 438535, 558134, 425038 | 311 | 4,315 | 9.0 million | 196,000 |
| `apart`, 6 hosts of 4 cores, for 8 minutes | 841632 | 37 | 1,068 | 168 million | 41,000 |
| The same, with the changed guest, at the same time | 48619 | the same 37 | 1,132 | 168 million | 668,000 |
| Chaos: 150 mixed, 60 `--network`, 24 `--throttled` | 347829, 996068, 250104 | 783 | 619 moves | | 172,000 |

For those runs alone, the changed guest kept all but three blocks of a page fixed, and took up its memory gradually, so that holes filled during moves. The 37 faults were 9 losses of power (4 with a new disk), 4 freezes of 13 s,
20 partitions (6 of them one-way) and 4 spells of packet loss. Deltas were counted by polling the controller, so the counts are lower bounds. Of the moves seen so, 2,793 in the inquests and 989 on separate machines fetched pages in postcopy,
and they replaced 59 and 661 streams. Chaos lost 73 VMs, each as the promises allow, and none to the network alone.

Eight moves went to and from an agent of a9b7608, one each way for `quiet-1g`, `small-writes`, `oltp` at 1 GiB and `fault-postcopy-blip`. All were `ok`, with deltas in each.

**Seed 48619 reported a VM "lost for no good reason", and the judge is wrong.** The destination lost its power just after the commit: its agent had logged the VM as arriving. The source held its copy and said `in-doubt`, as promises 4 and 6 require, and an operator then stopped it.
The judge learns of a handover from the new copy's `Loaded` entry, but the guest flushes its diary only before it resumes, so the power loss took that entry. Flushing it after `Loaded` too would close the gap, with no new excuse. That is not done.

The inquest's judge does not time the grace, and sees of promise 8 only a move that never ends. So a script of the reader's went through the eight inquests' records:

- Each of the 870 failed moves had a fault on one of its hosts or the controller, or a `vm stop`, close by. Of 10,159 attempts the longest took 10.9 s, or 2.7 s with no fault near. Two were listed in set-up and then never again: the controller was killed before either agent had heard of them.
- Of 20 VMs killed for silence, none died early. Three were reported after about 10 s, with a grace of 5, since **a restart of the destination's agent starts the grace afresh.** The promises now say so.

| changed test | as strict? |
| --- | --- |
| `ad71d79`: the pool, the order of moves, the measure of starvation, two workloads | Stricter than their parents. But `sharing.rs` is not back at its first limits: 20 ms for 15, and 40 for 20. And its rate is now judged from 0.2 to 1 s in place of 0.2 to 3 s, so a later collapse would pass; judging both would be stricter. |
| `5e9e6a3`: the checker before Linux 6.15 | The same from 6.15 on. **Looser before it,** as promise 4 says, and a unit test bounds the excuse. It is a little wider than the promise: a freeze or a dead agent counts twice too, not only a cut. It has not run on such a kernel. |
| `b9a2b2f`, `7b74565` | They change no test. The second fixes the code for `each_path_reports_…`, which now passes unchanged. `make simulate-link` still misses its bar. |

Not covered: QEMU, KVM and so the wait for real disks; etcd; guests over 1 GiB; a kernel before 6.15; and old agents under any fault but one cut. Promise 5, faults of single connections and nearly all throttling were left to chaos, whose checker is not independent.

## After the late pong in the pause

A reader who wrote none of it checked the release build of `c3e9735` on fresh seeds. **Every run was `ok`,** and none was repeated or left out.
Seeds 934088, 660167 and 392265 ran a build that differs only in where `priority::reset` stands in its file.

| runs | seeds | faults | handovers | reads checked |
| --- | --- | --- | --- | --- |
| 1 inquest, unchanged | 40622 | 285 | 2,027 | 5.9 million |
| 3 with long downtime goals, one in plaintext | 934088, 650707, 245880 | 504 | 4,584 | 15.6 million |
| 1 with those and the changed guest | 119904 | 191 | 2,278 | 5.8 million |
| `apart`, 5 hosts of 4 cores, for 7 minutes, with long goals | 660167 | 34 | 1,131 | 112 million |
| The same, with the changed guest, at the same time | 392265 | the same 34 | 1,059 | 127 million |

For those runs alone, a VM's goal was 8 s, an operator's move drew one from 50 ms to 15 s, and an inquest's short faults lasted up to 2 s. The 34 faults were 9 losses of power (5 with a new disk), 10 freezes and 15 partitions (3 of them one-way).
The new path ran, though seldom: in the inquests 8 moves waited over 1 s for the destination to load and were then committed, and on separate machines 3 reached the limit of 10 s of pause and stayed.

- Of 10,939 attempts in the inquests the longest took 9.6 s, or 2.4 s with no fault near. Each of the 1,009 that failed had a fault or a `vm stop` close by. Of 21 VMs killed for silence, none died early.
- Five attempts left the list with no outcome. In each the controller restarted, and neither agent had a record: it had not been asked yet, or had crashed or been put back.
- Reading found no wrong commit and no hang. The commit needs a working control connection, a session that opens in the pause ends the move, and 10 s bounds any pause.
- **The cost:** the device state is not sent again. If it is lost with the control connection, or the destination is dead, the guest stays paused for the whole goal before it resumes. The goal now counts with postcopy allowed too.

| changed test | as strict? |
| --- | --- |
| The inquest's guest flushes `Loaded` | Yes. The judge has no new excuse: it keeps evidence that a loss of power used to take. The flush adds a little to the load's time. |
| `sharing.rs` asserts both windows | Stricter. |
| Tests that set a goal of 5 or 8 s: `Pair`, `paging.rs`, the lab's QEMU moves | Their text is the same, but they now bear that much silence in the pause, not 1 s. The new test's case of 50 ms holds the short limit. |

Not covered: QEMU, KVM, etcd, older agents, guests over 96 MiB, and chaos, and so promise 5 and faults of single connections. No run is known to have opened a new session in the pause, and the dial's priority was only read.

## The state machines and their runners, by a second reader

`floods.rs` had one test of a destination that repeats its step on the control connection while the source's driver is stuck. When the reader and the driver became one thread,
it was split in two: the urgent connection with a stuck runner, and the control connection with a live one.

**The pair was not quite as strict, and now is.**

| what was missing | mended by |
| --- | --- |
| Nothing flooded the control connection of a *stuck* runner, which was the old case. A reader that queued ahead of the runner would have passed. | A third test, which writes until the socket is full. |
| A live runner drains any queue, and frees even a leak if the attempt times out before the flood ends. Memory was read only then. | Every flood now reads it after each MiB. |
| The test of provoked pings had the same text, but less force: its pings came from the session's thread, and a stuck runner sends none. | A second test, with a live runner. |

A leak of 16 bytes a message fails the four tests in which the source reads the flood. No bug was planted for the third test.

The same reader compared `decant-core` and the runners with the drivers that they replaced, for lost behaviour, races, panics, early statuses and leaks.

- **Mended:** a destination sent the messages that its source can ask for before it carried out its own handover. A source that moved its control connection to and fro could hold up a cancellation.
- **Mended:** the cancellation that [the model check](model-checking.md#the-real-handovers-in-place-of-the-copies) found.
- **Left:** the warning "lost the destination" is no longer logged. A held copy keeps its attempt's place on the link, and its deltas' hashes, until the hold ends.
  A held copy whose RAM cannot be opened tries for a session every 100 ms, where it used to give up.

## Four changed fault tests since ad61c36, by a second reader

These verdicts come from reading the old and the new code. Only the tests of `ordering.rs` were run, once, and they passed.

| change | as strict? |
| --- | --- |
| `stragglers.toml` withholds streams until the pause | Yes. The same violation must be caught, and the planted bug no longer changes how slow streams are treated. The old workload is kept unchanged as `slow-streams.toml`, and must still be `ok`. |
| A guest does not write over a wrong page | Stricter. The page is counted and reported as before, and now fails the final check too. With no dump, the draws are the same. |
| `faults/{bursts,rollout,inject}.rs` | Yes. Seeds, tables, probabilities, lengths, the order of draws and the facts for the checker are the same. A firewall table's name is no longer drawn, but that was its generator's last draw. **One timing differs:** the start of a cut to the controller, and the end of either kind of cut, now wait while another fault starts or heals on that host. No fault is shorter for it. |
| `survives` holds the pause until the stream is replaced | **Not quite, and now it is.** The assertions were the same, but the handover could no longer overtake the replacement's dial. Each harm is now also done to a move whose pause does not wait, in which every page must be right. |
| `survives` makes two moves (d9df8bf), read by a third reader | Yes. The harms are those of ad61c36. One move keeps every assertion, and the other keeps the race and checks every page. Only the accidental deadline for the replacement is longer: it was the end of the move, and is now the held pause. Neither move can lose a race. Timing can still fail them through the engine's own timeouts, as in any of these tests: the dial must get through within the pause's 10 s, with no 5 s of silence. |
| The nested machine boots up to three times | Yes. The shell creates `output`, on an uncached mount, before the script's first line, and no boot follows that. So no test is run twice. A boot has a new limit of 150 s. |

## The check after the state machines, compression and libvirt

A reader who wrote none of them repeated the check on a release build of `b4ec1eb`, at a load of 60 to 165 on 32 cores. Every seed was fresh, and no run was repeated or left out.
**No run on real processes found a violation. The simulator's checker had excused one kind,** described below.

| runs | seeds | faults | result |
| --- | --- | --- | --- |
| 4 soak tests | 164635; with `--compressible` 569004, 845331, 230758 | 419 | 6,431 requests, 2,082 handovers, 103 drains, 11.1 million reads |
| 200 chaos runs: 40 with `--network`, 40 with `--throttled` | 841209 | 686 | 659 moves; 84 VMs lost, each with an excuse that the lab's checker accepts |
| 15 moves of `libvirt faults` | 983150 | 19 | 6 completed, and no domain died |
| A million simulated runs, with the narrower excuses below | from 7192860703 | 2.9 million | No violation |

More fixes to libvirt's moves landed meanwhile, so two runs followed on `eda643e`. A soak test with `--compressible` (seed 36469) was `ok`: 113 faults, 2,696 requests, 1,111 handovers and 2.5 million reads.
So were 20 moves of `libvirt faults` under 29 faults (seed 609749): 11 completed, and one domain died, of the `virsh destroy` that was aimed at it.

**The soak test's pages did not compress,** by design, so it said next to nothing of the codecs. `--compressible` gives it pages that do, and `make soak` now runs both kinds. The default is unchanged.
Those three runs compressed frames in 1,898 moves; the other did in 91. With the flag, 12 s were enough to catch each of `LastScanSkipped`, `ZeroMarkerDropped` and `SourceResumed`.
The count does not say which codecs ran. Chaos draws pages that compress for half its guests.

| what is promised | checked by |
| --- | --- |
| 1, 2: every page is right, and none is torn or older | The soak test replays every read; chaos; the domains' own checks |
| 3, 4: a VM ends only with a host that it needed | The soak test's `losses.rs`. Only chaos and the simulator time the postcopy timeout. |
| 5: mismatched peers get no page | Chaos and the simulator |
| 6: one copy | The soak test's `fork` and `other_copy` |
| 7: outcomes, `drained`, `failed`, cancels and `vm destroy` are true, and final | The soak test's `claims.rs` |
| 8: every move ends, and no one connection decides | Chaos with `--network`, and the simulator. The soak test sees only a fleet that never comes to rest. |
| A domain survives the death of an agent or of libvirtd, and `virsh`'s interference | `libvirt faults`, here on few moves |
| The proxy never shows a job as completed early, refuses an abort after the commit, and cancels when its caller dies; libvirt's own migration | **Not by this check.** `lab/tests/lab/proxy.rs` and `libvirt.rs` test them. |

### What the simulator's excuses could hide

| excuse | verdict |
| --- | --- |
| Any fault in the last 8 s excuses a timeout | **It hides a broken promise 8.** In 5 of 150,000 runs from seed 71300000, a guest was killed though its pages had a way all along: 71377378, 71378154, 71395433, 71410410 and 71447669. All had the postcopy timeout of 2 s. In the four that were read, the source tried silent streams one at a time, and in the first it passed over replacements that would have worked. With 12 or 30 s no such run was seen, but six lost their VM with 1 to 2.3 s of the timeout spent while there was a way. [Hedging](one-core.md#what-the-simulator-found) has since mended four of the five. [The promises](../docs/promises.md) state the limit that is left. |
| Lost data on either host excuses any failure | Too wide. It hid a kill of a running guest with all its pages, a source's guest that died before the commit when only records were lost, and a completed VM that no longer ran. All three are now checked, and none occurs. |
| `GuestExited` or `Restarted` may stand for a timeout | It now needs a restart of that agent. The whole timeout must still have passed before a kill. |
| A pause whose device state is stuck may end | Sound. It holds only before the commit, and the guest must still run on its source. |
| A reset socket is not a way; a failure is judged when it is decided; a path that lets only some lanes be dialled is not a way | Sound. |
| The peer has failed already | Sound. The first side to fail has no such excuse. |

### Changed fault tests since ad61c36

These were read, not run.

| change | as strict? |
| --- | --- |
| The model check, on the real handovers | Stricter. Every scenario, bound and promise is kept. It adds two promises, three planted bugs, failovers, and rollbacks of the source's records in every run, and it reads the marker too. The search puts off more actions, each with an argument that nothing checks, but it still catches every planted bug. The random walks put off none; their weights changed, so a seed is another walk. |
| `floods.rs` | Yes: the same flood and limit, measured more often, in more cases. |
| The interleavings | Stricter. Both old stories make the same draws, and a third publishes late. |
| The `stage` fuzz target | Stricter: two more assertions. Half its frames now publish late. |
| The `handover` fuzz target | Yes. `Cancel` is gone from the table, and arrives as `Failed`. That a cancellation is refused after the commit is now the model check's to hold. Old inputs mean other events. |
| The link's model | Yes. The old fleets make the same draws and have the same limit of 1%. The harsh fleets are extra, and their limit of 5% only guards against getting worse. |

## After hedging and the last refusals

A reader who wrote none of it repeated the check on a debug build of `007ab48`, on fresh seeds, at a load of 45 to 90 on 32 cores. The promises, and what checks each, are as in the section above.
**No promise was found broken. But one run failed, through a bug of QEMU's, and chaos's network runs had been too lenient since ad61c36.** The failed run was not repeated.

| runs | seeds | faults | result |
| --- | --- | --- | --- |
| 5 of `libvirt faults`, 50 moves each | 105749, 223893, 329039, 723313, 740989 | 325 | `ok`. 159 moves completed, and `virsh destroy` ended 8 domains. |
| A sixth | 387047 | 44 | **`FAILED`** after 36 sound moves, of which 24 completed: the next domain did not boot. |
| 3 added afterwards: 30 moves, and 20 each of `io-uring` and `assorted`, which the others had seldom or never reached | 105445, 680602, 372879 | 92 | `ok`. 46 moves completed, and `virsh destroy` ended 1 domain. |
| 4 soak tests | 907455, 509028; with `--compressible` 60279, 248947 | 411 | `ok`. 8,259 requests, 3,359 handovers, 110 drains, 11.1 million reads |
| Chaos: 120 mixed, 30 `--throttled`, 50 `--network` | 912052, 891664, 425008 | 587 | No violation in 544 moves. 50, 18 and **11** VMs lost. |
| 150 of `--network`, with the timeout put right | 421398 | 390 | No violation. 3 VMs lost. |
| 16 fault workloads, `--cold` | 232567 | | All `ok`, with no wrong page |

**The failed run.** QEMU 10.0.13 aborted on an assertion in `msix_table_mmio_write`, under 3 s into the boot of a domain that had never moved. An agent had queried its monitor 2 s before, so decant was a suspect.
But the same QEMU, kernel and kinds of device, with no libvirt and no decant, aborted in 4 of 648 boots: three times there, and once in `iotlb_to_section`. One or two more boots hung. No QEMU was tried with one vCPU, or under KVM.

**Chaos's network runs had a postcopy timeout of 4 s, not 8.** ad61c36 built both kinds of fleet in one function, which took the mixed runs' constant. Their silences were still drawn up to 8 s,
so any over 3 s excused a loss, where only those over 7 s should. No test failed. It showed only in the count: 11 VMs lost in 50 runs, where earlier series had lost none.
The same 50 draws were run again to keep their logs, and lost 12, after silences of 3.8 to 7.9 s. The timeout is 8 s again. With it those draws lose 1, and the fifty runs of `make test` pass.
The network runs of the section above had the lenient timeout too.

Not covered: hugetlbfs, vhost-net, KVM, the fallback, the proxy, OpenStack, etcd, older agents, separate machines and the simulator.

### Changed fault tests

These were read, not run.

| change | as strict? |
| --- | --- |
| `e8604d6`: the soak test's guest | Yes. Without the flag its pages are the same bytes. With it every word still depends on the value, and every byte is compared. |
| `6cb41cd`: the simulator's checker | Stricter. Two excuses are narrower, two checks are new, and none is gone. |
| `flip_a_bit` | Yes. The checksum is still made before the flip, and only it can tell. A frame of WordLZ with Zstandard is first decompressed, so no such frame is itself damaged; but one check covers every kind of frame, before decompression. |
| `b62d17a`: a dead domain's excuse | Stricter. Any `virsh destroy` used to do, and now it must have been aimed at the copy that the status calls the VM. |
| `ac720fc`: I/O threads | **Not quite.** Seeds, faults and checks are the same, and a new test holds the refusal. But the domain that failed has left the lab. Such domains now go by the fallback, which pauses them too, and no test moves one. |
| `007ab48`: vhost-net | **No: the test cannot pass.** It now expects the fallback, but `assert_moves` still asks for remote faults, which libvirt's precopy never has. Only `make libvirt-soak` runs it. So no passing test holds the refusal, which also lets a domain through if `/proc/PID/fd` cannot be read. Both are mended since, with no second reader, and the test [still has not passed](../docs/libvirt.md). |
| `7e3fce1`: a second boot | Yes for moves, since it comes before the guest's first. It would also forgive an assertion that an agent's query provoked during a boot, though it prints it. It does not cover a boot that hangs. |

## After the third findings' fixes

A second reader who wrote none of the fixes checked release builds against [the promises](../checks/promises.md), on fresh seeds, at a load of 100 to 265 on 32 cores.
**No run showed a wrong page, a wrong block, a second copy, or a VM that died without an excuse. Six other faults were found, and the outsider's judge failed 15 of 32 runs.**
That judge is unchanged. Its driver now says `host confirm`, and `rollout done` where an uncordon asks for it. Neither hides a finding, but no run tries what the controller refuses before `host confirm`.

### The outsider's check

The self-test gave 30 of 30. Each run had 100 s of faults. The 27 at `58f602c` had 2,484 moves, 826 faults and 13,406 calls.

| commit | result | profile and seed |
| --- | --- | --- |
| `58f602c` | held | `silences` 8104, 8125; `flows` 8105, 8121; `hosts` 8106, 8127; `trickle` 8107; `crawl` 8108; `races` 8110; `races-faults` 8111; `storm` 8112; `drains` 8113; `rollouts` 8114; `calm` 8117 |
| `58f602c` | **failed** | `all` 8101 (a); `narrow` 8102 (F2), 8118 (b), 8123 (F2, b); `short` 8103, 8119, 8124 (b); `never` 8109 (d); `disks` 8115 (F3, F4, e); `mixed` 8116 (c); `silences` 8120 (c); `hosts` 8122 (a); `flows` 8126 (a) |
| `bb3715c` | held | `all` 8201; `trickle` 8203 |
| `bb3715c` | **failed** | `flows` 8202 (a) |
| `ca947fc` | held | `narrow` 8123, again, for F2 |
| `ca947fc` | **failed** | `narrow` 8102, again, for F2 (F6) |

### The soaks

| commit | soak | seed | seconds | result |
| --- | --- | --- | --- | --- |
| `58f602c` | domains | 73102 | 1,600 | `false-stayed` (f) |
| | domains, `POWER_CUTS` | 73113 | 1,600 | `definition-left` twice (V3: the source lost power), `false-stayed` (f), `libvirtd-exited` (g) |
| | domains, `LONG_FAULTS POWER_CUTS` | 73124 | 1,500 | `definition-left` three times: F1 twice, and V3 |
| | domains, `WRITES OTHER_STORAGE` | 73146 | 1,200 | `libvirtd-exited` (g). No QEMU of the two odd domains was seen on the host with the other files. |
| | domains, `WRITES LONG_FAULTS` | 73157 | 1,200 | No violation |
| | domains, `WRITES OTHER_STORAGE` | 73136 | 200 | Void: the new guest's driver took its queue's size for granted, and hung. |
| | `proxy/soak.py` | 5102 | 500 | OK, in 172 moves |
| | `proxy/soak-lost.py` | 5101, 5103 | 200, 158 | OK; F5. Run again with 200 s of patience, to trace that, 5103 found nothing more. |
| | `fleet/soak-rollouts.sh`, `soak-status.sh` | 6101, 6102 | 300 each | Nothing broke |
| `bb3715c` | domains, `WRITES OTHER_STORAGE POWER_CUTS`; `WRITES QEMU9 ONLY=fallback` | 73168; 73179 | 220 each | No violation |

That is just over two hours of the domains' soak, but not two hours without a violation. With `PLANT=1`, each of its 21 checks fired on a planted bug. The false statuses were planted by changing decant's answers.

### Findings

| | what | since |
| --- | --- | --- |
| F1 | The engine's source holds its copy past the timeout, and the move then completes. The source keeps its definition, which `virsh start` would boot. Only the fallback read the controller's `is_elsewhere`. `domains/held-source-keeps-definition.sh` shows it. | At `ca947fc` the script says that it is gone. |
| F2 | With 64 streams, of which one carries pages, a postcopy took 12 or 13 s where the link needs under 3. One replaced 500 streams. In `narrow`, 6 to 8 moves a run also stay for connections that broke in the pause (E6). | At `ca947fc` neither seed crawled, in one run each. 15 and 9 moves stayed. |
| F3 | A command had no answer for 60 s after its controller lost power. Of 200 commands to a socket that never answers, 4 still hung after 30 s: the client had not begun to ping. | At `0db14ed` all 200 end. |
| F4 | One restart of the destination's agent begins the timeout afresh, so a guest with a timeout of 10 s waited 23.5 s. [K25](bug-k25-restarts-renew-the-timeout.md) chose that, but promise 33 does not allow it. | Not checked again. |
| F5 | Under the proxy, a destination that is lost as the call begins is reported after 38 to 43 s, and once not within 50. The proxy's `virsh` times out, and libvirt then dials again. The guest runs on. | Not checked again. |
| F6 | At `ca947fc` and a load of 66, with one stream of 34 left from just after the save, a guest stood paused for 3.5 s and then stayed. [C11](bug-c11-control-fails-in-pause.md) gives 1.5 s. | Seen once; the cause is not known. |

The other failures were traced as follows.

- **(a)** A guest waited 3.0 to 4.1 s past its timeout, and the judge allows 3. decant takes 2.2 s by design. The likely rest: its timer skips gaps over 200 ms, and in 8101 a frozen source's kernel went on sending. Not proved.
- **(b)** The checker itself held a guest at a step for 1.4 to 3.6 s, while its own commands were slow. In eight of the nine cases its fault is recorded at the end of that wait.
- **(c)** Processes were starved: reports came over 3 s late, and a load of device state took 1.8 s. So one move stayed, one refusal was shown 4 s late, and two moves were `completed` with no downtime given.
- **(d)** One `vm destroy` timed out after 6 s, and never reached the controller. Another command took 3 s just before. Starvation is likely, but not shown.
- **(e)** For half a second after the store was put back, a dead VM was listed as `running`, with the note that its host does not answer (E9).
- **(f)** The soak's judge is wrong. A move that never started has no timeline, so it is dated by the poll that first shows it, and is blamed for the next move's guest. The judge was left as it is.
- **(g)** The soak started libvirtd 70 ms after killing it, and the old one still held its pid file.

Not covered: KVM, older releases, attackers, and the fixes that came after `bb3715c`, but for the runs that are named above.

## While the known issues were fixed

A reader who wrote none of the product repeated the check on release builds and fresh seeds. The outsider had ten cores, shared only with QEMUs that libvirt had unpinned; the whole machine's load was up to 400.
**No run showed a wrong page, a wrong block, a second copy, or a VM that died without an excuse. Seven bugs were found, and the outsider's judge failed 8 of 82 runs.**
No failed run was repeated, but for one whose set-up failed. [Each promise has a verdict](../checks/verdicts.md).

### The outsider's check

The self-test gave 30 of 30, and 33 of 33 with its new cases. Each run had 100 s of faults, and seeds 9301 to 9309 had 300 s. In all there were 14,532 moves, 4,096 faults and 73,637 calls.

| commit | result | profile and seed |
| --- | --- | --- |
| `64dcabd` | held | `all` 9101, 9215, 9307; `calm` 9117; `crawl` 9111; `disks` 9107, 9201, 9206, 9302; `disks --etcd` 9202, 9217, 9301; `drains` 9114, 9214, 9309; `flows` 9104, 9207, 9308; `hosts` 9105, 9205, 9216, 9305; `mixed` 9109; `narrow --sizes 128,192 --vms 5` 9204; `never` 9108, 9213; `races` 9116; `races-faults` 9112, 9211, 9303; `rollouts` 9115, 9208, 9306; `short` 9210; `silences` 9106; `storm` 9113, 9212; `trickle` 9110, 9218 |
| `64dcabd` | **failed** | `all` 9203 (c); `narrow` 9102 (C15); `short` 9103 (a); `silences` 9209 (a); `storm` 9304 (I8) |
| `6417d22` | held | `all` 9401; `calm` 9413; `disks` 9404; `drains` 9407; `flows` 9411; `hosts` 9402; `mixed` 9414; `narrow` 9415; `never` 9408; `races` 9410; `races-faults` 9406; `rollouts` 9405; `short` 9412; `silences` 9409; `storm` 9403; `trickle` 9417 |
| `6417d22` | **failed** | `crawl` 9416 (I9) |
| `53ad556` | held | `all` 9507; `calm` 9519; `disks` 9513; `drains` 9514; `hosts` 9505; `mixed` 9517; `narrow` 9501, 9512; `never` 9510; `races` 9518; `races-faults` 9511; `rollouts` 9515; `short` 9502, 9516; `silences` 9503; `storm` 9509; `trickle` 9506 |
| `53ad556` | **failed** | `crawl` 9508 (b); `flows` 9504 (a) |
| `2057613` | held | `flows` 9602; `narrow` 9601 |

- **(a)** A cut of one way only, from the destination to the source. The destination still hears the source, and so waits past the timeout, as [C2](bug-c2-timeout-charged-with-recovery.md) chose; two of the three moves then completed.
  The judge takes such a cut for silence, and was left as it is. So such runs will go on failing now and then.
- **(b)** The checker itself held a guest at a step for 3.4 s, while it set up a fault. Why that was slow was not traced.
- **(c)** A move of one stream sent almost nothing for 3.4 s: 1.1 s in its set-up, and the rest while other moves used both its hosts' links. It was not traced further.

### The soaks

| commit | soak | seed | seconds | result |
| --- | --- | --- | --- | --- |
| `64dcabd` | domains, `POWER_CUTS` with `LONG_FAULTS`; with `WRITES OTHER_STORAGE`; with `WRITES QEMU9` | 92101; 92112; 92158 | 1,200; 1,200; 800 | No violation |
| | domains, `POWER_CUTS LONG_FAULTS WRITES` | 92123 | 1,500 | **`definition-left`** (I6) |
| | domains, those and `OTHER_STORAGE QEMU9` | 92134 | 600 | **`no-rest`** twice (I7) |
| | domains, the same without `QEMU9` | 92146 | 330 | Void: one host's power cut killed another that was booting |
| | `proxy/soak.py` | 5201; 5203 | 400; 600 | **A QEMU was left** (I4); OK |
| | `pages/soak.sh` with `REGIONS`; `proxy/soak-lost.py`; `fleet/soak-rollouts.sh`; `soak-status.sh` | 8201; 5202; 6201; 6202 | 300 each | Held |
| | `host/upgrade-soak.sh` from c4d8218; from 1d217ea | 7201; 7202 | 5 rounds | Held. The second first failed its set-up twice, through `hosts_answer` |
| | `make try-package` | | | Passed |
| `6417d22` | domains, `POWER_CUTS WRITES` with `LONG_FAULTS`; with `OTHER_STORAGE` | 92201; 92212 | 800 each | No violation; **`definition-left`** (I6) |
| | The proxy's two, the fleet's two, and both upgrades | 5301, 5302, 6301, 6302, 7301, 7302 | 130 to 300 | Held |
| `53ad556` | domains, `POWER_CUTS WRITES`, alone and with `LONG_FAULTS OTHER_STORAGE` | 92312, 92301 | 600 each | No violation |
| | The proxy's two, both upgrades, and `pages/soak.sh` without regions | 5401, 5402, 7401, 7402, 8401 | 130 to 300 | Held |
| `2057613` | The proxy's two | 5501, 5502 | 180, 120 | Held |

That is two and a quarter hours of the domains' soak, but not two hours without a violation.

### Findings

| | what | since |
| --- | --- | --- |
| C15 | With only a bulk stream left, a guest got the page that it waited for last of all. | [Fixed](bug-c15-fetched-page-comes-last.md) |
| E10 | By hand: a move that ended while nobody led gave no event. | [Narrowed](bug-e10-end-without-an-event.md); by hand it now gives one |
| I4 | The destination's libvirtd is killed in decant's Prepare, just after it has started QEMU. The next one keeps that QEMU as `paused (starting up)`, and nothing ends it. The guest runs on, but cannot come to that host. A loop that kills it 0.1 to 0.8 s into a call showed it at the 14th try. | [Narrowed](bug-l20-phantom-after-prepare.md) |
| I6 | A destination loses power after it has defined the domain, and before the guest runs. It keeps that definition, without autostart, though the source's copy is resumed. Seen by the engine and by the fallback. | [Fixed](bug-v3-power-cut-leaves-definition.md) |
| I7 | With no bar, a source rebooted just after its copy had ended. The move never ended, and nothing said to resolve it. | [Fixed](bug-i7-held-copy-waits-for-a-rebooted-source.md) |
| I8 | A VM whose boot was answered by a host that counted as unreachable was missing from `vm list`. | [Fixed](bug-i8-booted-vm-not-listed.md) |
| I9 | With postcopy forbidden, bulk streams fell to 1 Mbit/s in the pause. Two guests stood for 3.1 and 3.8 s, though the control connection had the whole link. | [Fixed](bug-c17-slow-streams-in-the-pause.md) |

### Changes to the checks

[Their second reader](#the-second-reading-of-the-changes-to-the-checks) found one looser. With `PLANT=1`, each of the soak's checks still fired, and three new cases that are no bug raised no alarm.

| change | as strict? |
| --- | --- |
| The soak: a `stayed` move with no timeline (f) | It is judged from the last poll that lacked it. Each QEMU that then ticks on its destination needs a move of its own that did not stay. Other moves are judged as before. |
| The soak waits for the old libvirtd to end (g) | Yes. Agents are still restarted at once. |
| The soak resolves a `held` copy | Only after 40 s, and only if the move's other host lost power. It must then come to rest. Any other held copy is still `no-rest`. A destination's copy, with `QEMU9`, has no planted case. |
| `power_off` keeps the host's namespace open | Yes. Its number could be given to a host that was booting. |
| `hosts_answer` in `host/lib.sh` | Stricter: it also passed for `open, unreachable`. |
| The outsider says `host confirm` only on demand, from seed 9201 on | Stricter. A demand needs a lost or old store, and a host may demand it once for each. There was no false alarm. |

Not covered: KVM, attackers, and the commits after `2057613`.

## After the last of those fixes

Another reader who wrote none of the product or its checks repeated the check as the fixes landed, on release builds and fresh seeds. `a312475` has the last change to the product.
**No run showed a wrong page, a wrong block, a second copy, or a VM that died without an excuse. One new bug was found, and the outsider's judge failed 6 of 75 runs, four of them at `a312475`.**
No failed run was repeated.

### The outsider's check

Each run had 100 s of faults. In all there were 9,868 moves, 2,877 faults and 53,112 calls. Three ran at a time on ten cores, but for the last two commits, where eight shared all 32 with the soaks and other tests.

| commit | result | profile and seed |
| --- | --- | --- |
| `a9c8288` | held | `all` 9705; `crawl` 9704; `disks` 9708; `drains` 9712; `flows` 9709; `hosts` 9701; `narrow` 9707; `never` 9703; `races-faults` 9706; `short` 9710; `silences` 9711; `storm` 9702 |
| `c249161` | held | `all` 9726; `drains` 9724; `hosts` 9721, 9732; `races` 9731; `races-faults` 9723; `rollouts` 9725; `short` 9728; `silences` 9727; `storm` 9722; `trickle` 9730 |
| `c249161` | **failed** | `mixed` 9729 (a) |
| `7cd9022` | held | `all` 9739; `crawl` 9736; `disks` 9735; `flows` 9738; `hosts` 9740; `narrow` 9737; `never` 9734; `storm` 9733 |
| `197359a` | held | `drains` 9743; `races-faults` 9742; `rollouts` 9744; `storm` 9741 |
| `fbaeab2` | held | `all` 9746; `calm` 9750; `disks` 9745; `hosts` 9747; `never` 9749; `storm` 9748 |
| `a53f986` | held | `all` 9801; `calm` 9817; `crawl` 9804; `disks` 9814; `drains` 9812; `flows` 9805; `hosts` 9802; `mixed` 9815; `narrow` 9803; `never` 9809; `races` 9816; `races-faults` 9810; `rollouts` 9813; `short` 9806; `storm` 9811; `trickle` 9808 |
| `a53f986` | **failed** | `silences` 9807 (I10) |
| `a312475` | held | `all` 9901; `disks` 9914; `drains` 9912; `hosts` 9902; `mixed` 9915; `never` 9909; `races` 9916; `races-faults` 9910; `rollouts` 9913; `short` 9906; `storm` 9911; `trickle` 9908 |
| `a312475` | **failed** | `crawl` 9904 (b); `flows` 9905 (b); `narrow` 9903 (b); `silences` 9907 (b) |

- **[I10](bug-i10-held-source-keeps-its-commit.md)** A guest stayed paused for 7.9 s after both its hosts were back, and then ran on at its source. It is open.
- **(a)** A postcopy of one stream got under 3 MB/s for 3.7 s. Its destination's link was capped at 100 Mbit/s, and two moves of 16 streams shared it. No fault took over 0.41 s.
- **(b)** These four ran at once, at a load of 160 to 335, and `crawl` and `narrow` made under half their moves of `a53f986`. That commit differs only in code for libvirt, which the outsider does not run.
  Three sources sent under 3 MB/s for 3.5 to 4.4 s; three postcopies took 11 to 19 s; a guest waited 5.4 s for a page; two stayed paused for 3.3 and 4.7 s; and one move stayed because its order came too late.
  The longer pause ends just as the checker records a fault at that step, so the checker probably held that guest. Starvation is likely for the rest, **but they were not traced,** and the connections had been changed shortly before (C16, C17).

### The soaks

Each of the domains' had `POWER_CUTS WRITES`.

| commit | soak | seed | seconds | result |
| --- | --- | --- | --- | --- |
| `a9c8288` | domains, `LONG_FAULTS` | 92401 | 1,300 | **`definition-left`** twice (I6, by the fallback) |
| | `proxy/soak.py` | 5601 | 50 | **A QEMU was left** (as in I4) |
| `c249161` | domains, `OTHER_STORAGE` | 92412 | 30 | Void: the soak started a controller 90 ms after killing the last, and the store was still locked |
| | `proxy/soak.py` | 5602, 5603 | 240 each | OK |
| `7cd9022` | domains, `QEMU9`; `proxy/soak.py` | 92423; 5604, 5605 | 700; 240 each | No violation; OK |
| `197359a` | domains, `LONG_FAULTS`; `proxy/soak.py` | 92434; 5606 | 480; 240 | No violation; OK |
| | The loop that showed I4 at its 14th try | | 150 tries | Nothing was left |
| `a53f986` | domains, alone and with `LONG_FAULTS OTHER_STORAGE` | 92512, 92501 | 480 each | No violation |
| | `proxy/soak.py`; `proxy/soak-lost.py` | 5701; 5702 | 480; 240 | OK |
| `a312475` | domains; `proxy/soak.py` | 92601; 5801 | 300; 240 | No violation; OK |

I4 has since been fixed as [L20](bug-l20-phantom-after-prepare.md), I6 under [V3](bug-v3-power-cut-leaves-definition.md), and I9 as [C17](bug-c17-slow-streams-in-the-pause.md). The first two leave a narrower known issue.

### The second reading of the changes to the checks

| change | as strict? |
| --- | --- |
| The soak resolves a `held` copy | **No.** It also did so if the move had never ended, or was called `completed`, and a power cut excused a copy that died once resumed. So seed 92158 passed only because it resolved two moves that stood in `handover`, which is I7. |
| A `stayed` move with no timeline; the wait for the old libvirtd; `power_off` | Yes. |
| `hosts_answer`; `host confirm` on demand | Stricter. |
| `unplug-in-postcopy.sh` takes `monitor` as an argument | The same. |

The soak now resolves a copy only if its last move has ended `in-doubt`, and only once for that move; a copy that it resumes must run. Five cases are planted on a destination, with `QEMU9`.
The soak as it was missed three of them, and now judges all five rightly, and the older plants too. Their first version raced with the source's report, and held no copy in some cases.
It now also waits for a killed controller to end, as systemd would. Nobody else has read these two changes.

### A cut of one way: the judge is wrong

In `short` 9103, `silences` 9209 and `flows` 9504, packets were dropped only from the destination to the source. The judge counts that as silence from the cut's start, and wants the guest killed within 3 s of the timeout.

- The choice behind [C2](bug-c2-timeout-charged-with-recovery.md) gives those 3 s to true silence, and says that a source that is heard buys a bounded search. Here the source's packets still arrived.
- Promise 33 is about a source that is lost. These lived, and two of the moves completed: the kill that the judge wants would have cost two VMs.
- The waits were 3.1, 3.3 and 6.0 s past the timeout, and the search is bounded at 20 s. The one guest that was killed died 6 s after its source was last heard, by decant's own log, with a timeout of 4 s.

So the product does what was chosen. Promise 23, to the letter, wants the kill *at* the timeout, and stays broken by that choice. The judge is unchanged, and those runs stay recorded as failed.
A right one would count such a cut from the last byte that the destination received, and still allow 20 s at most; the records do not have that time.

Not covered: KVM, attackers, older releases, etcd's disks, and the fleet's and the pages' soaks.

### After C14's last mend

At `7819d31`, ten runs of 100 s all held, at a load of up to 149: `never`, `crawl`, `narrow`, `flows`, `silences`, `all`, `hosts`, `short`, `races-faults` and `drains`, on seeds 10001 to 10010, with 870 moves.
One more, on links of 20 Mbit/s with postcopy forbidden, **failed**: [C18](bug-c18-no-postcopy-on-a-slow-shared-link.md). The soaks were not repeated, and the verdicts were not revised for C18.

## At 068580b

A reader who wrote none of the product repeated the check on the release build and fresh seeds. It had twelve cores, shared with QEMUs that libvirt had unpinned; the whole machine's load was up to 300.
**No run broke a promise about pages, copies or lost VMs. Two runs failed, both through the check's own fault, and one small leak was found.** No failed run was repeated.

| check | seeds | result |
| --- | --- | --- |
| Outsider, 100 s of faults each: 3,888 moves, 1,435 faults and 19,904 calls | `all` 110306; `calm` 110317; `crawl` 110308; `disks` 110310; `drains` 110312; `flows` 110305, 110322, 110327; `hosts` 110301, 110323; `mixed` 110315; `narrow` 110302, 110319, 110324; `never` 110307; `races` 110316; `races-faults` 110311; `rollouts` 110313; `short` 110303, 110320, 110325; `silences` 110304, 110321, 110326; `storm` 110309; `trickle` 110314 | Held. The judge crashed on 110306, through a slip in its new rule, and was run again on the same records. |
| | `hosts` 110318 | **Failed** (a), at a load of 225 |
| Domains, `POWER_CUTS LONG_FAULTS`, 2,450 s each: 1,625 completed moves, 591 faults and 211 drains | 110124; with `WRITES` 110101; with `OTHER_STORAGE` too 110112 | **No violation in two hours** |
| The same, with `PLANT` | 110502; with `QEMU9` 110504 | All 21 checks fired, and there was no false alarm |
| `proxy/soak.py`, 420 s; `soak-lost.py`, 240 s | 110203; 110207 | OK, with one case of X6. **Two grants were left** in libvirtd, against promise 54. |
| `pages/soak.sh`, `REGIONS` | `BALLOON=1` 11029; `BALLOON=2` 11024 | Held; **failed** (b) |
| The fleet's two, 300 s each; the upgrades from c4d8218 and 1d217ea, 5 rounds each | 110201, 110202; 11025, 11026 | Held |

- **(a)** A source sent nothing for 5.5 s. Its guest had every page by then. It had become `held` in a cut of 13 s, and the controller, which discards such a copy, had lost power. The judge was wrong.
- **(b)** Guests found old contents in pages that they had freed. That setting expects zeros even in a page that is freed on the destination before it has come, where the guest has seen nothing else, so it suits only moves without postcopy.
  With a guest that reads each page before it frees it, the same setting found no wrong page in 195 moves (seed 11028).

The domains' soak excuses a VM whose *incoming* QEMU loses power, which is too wide. So its histories were read: each of the 189 deaths followed a power cut of the host where that VM last ran.
Its postcopies are short, so though 250 faults outlasted the timeout, few of them met one. The outsider's `silences` and `short` are what try that.

A short repeat at `41d5588` held in `never` 7973093, `storm` 5602270, the domains' soak (5163281, 9330578), the proxy's (3892121) and the pages' (5664633). **`all` 3766293 failed:** one of its first moves sent almost nothing for 4.6 s,
and then completed, with a pause of 419 ms for a goal of 300. Both agents and the controller were each 1 to 4 s slow, while four soaks were being set up on the same cores. Starvation is likely, but not proved.

### The judge's changed rules

The self-test has 13 new cases, and gives 46 of 46.

| change | as strict? |
| --- | --- |
| In a cut of one way, the timeout counts from the last byte of that move that the destination's kernel received, and at most 18 s are gained so | It replaces [the rule that was wrong](#a-cut-of-one-way-the-judge-is-wrong). In a run whose cuts were all of one way (seed 110401), the old rule found kills 3.8 and 4.6 s late; by the new one, none was over 2.2 s late. Six late kills are planted: in true silence, with the source off, and with a source that was never heard, heard early, heard for another move, or heard for ever. |
| A source that has waited out the timeout may stand while its guest is whole and the controller is out of reach | For (a). With a controller, or with a copy that was never held, it is still a stall. |
| `host confirm` | Stricter. The driver said it only on demand already, but after a real loss each host could raise one false alarm, and a reworded demand was obeyed unjudged. The driver now asks every 2 s, and a host that has been heard for 10 s without a demand may make none. |

**Second reader, of the rule for a held source** (`7cbd0e2`; it was read, and the self-test gave 46 of 46). It is as strict wherever the promises ask for progress. The only time that it newly excuses is a fault of the controller or of its paths,
after the guest has checked all its pages on the destination, in a move that had a silence as long as its timeout. [The promises](../docs/promises.md) leave such a copy to the controller. Waits for a page, second copies and
moves that never end are judged as before, and no earlier case of the self-test changed. It infers `held` from the silence, with 0.3 s of slack, and does not read it from a report.

Not covered: KVM, attackers, etcd's disks under `disks`, and links as slow as C18's.

**Second reader,** of the first and the last of these. Each case of the self-test was put to the old judge and to the new.

- **The cut of one way was not as strict.** A connection counted as a move's own unless a controller had named it as another's. So with no controller, another move's bytes excused a kill that was 4 s late, which the old judge caught.
  Such a connection now counts only if no other move was under way between those hosts, and that case is the self-test's 47th. Besides it, the old judge failed only the case that the change was meant to allow.
  The rule for a kill that comes too soon is unchanged. The runs above were judged before this mend.
  Another reader read that mend, and ran the self-test: 47 of 47. It only takes excuses away, unless one address and port is named for two moves within one cut: then the later naming counts.
- **`host confirm` is stricter.** It matches every demand that the old rule did, and catches two cases that the old one missed.

## After the fixes that followed 068580b

At `9ec6cbe`, on fresh seeds, with 80 s of faults for each profile. Other tests and the fuzzers ran meanwhile, and the load was 160 to 360.

| runs | result |
| --- | --- |
| The domains' soak, 1458427 and 7651984; the proxy's, 1480400; the pages', 8686655, with no regions | Held |
| `drains` 8374833, `flows` 8388168, `hosts` 1737000, `narrow` 7189909, `never` 7757476, `races` 4067500, `races-faults` 1670774, `short` 1053781, `silences` 3886623, `storm` 3888020 | Held |
| `all` 2327552, `calm` 3659161, `crawl` 9856669, `disks` 2186193, `mixed` 6940200, `rollouts` 5035653, `trickle` 6146824 | **Failed:** each for stalls. Three moves in `all` and `disks` also timed out and stayed, and three postcopies in `crawl` were too slow. |

To tell starvation from a fault, those seven seeds were run once more, at `c540e54` and a load under 50. That does not undo their failure, and a seed does not fix the timing. None stalled. Five held, and two failed:

- **`all`:** a host got VMs between its hook and its reboot. That is [M15](bug-m15-reboot-just-before-the-hook.md), which is open.
- **`crawl`:** a postcopy took 9.9 s while all its streams, and new ones too, were slowed to 1 Mbit/s. That was later traced to [C19](bug-c19-postcopy-waits-for-full-sockets.md).

E27's fix came after all these runs.

## At b335acc, and after its fixes

A reader who wrote none of the product repeated the check on release builds and fresh seeds. All runs shared ten cores, which were nearly full; the whole machine's load was 45 to 220.
**No run showed a wrong page, a second copy, or a VM lost without an excuse. Four failed: two for new bugs, one for what is left of C19, and one that was not traced.**
The judge's self-test gave 47 of 47. Each of the outsider's runs had 100 s of faults, and each of the domains' soaks had `POWER_CUTS WRITES LONG_FAULTS`. Only (b) was repeated, after its fix.

| commit | check | seeds | result |
| --- | --- | --- | --- |
| `b335acc` | Outsider, every profile: 2,822 moves and 708 faults | `all` 7591864; `calm` 5172017; `crawl` 5960818; `disks` 8820889; `drains` 8089606; `flows` 4918560; `hosts` 7702279; `mixed` 8175764; `narrow` 1011047; `never` 1720602; `races` 3614562; `races-faults` 7738843; `rollouts` 6081544; `short` 1337163; `silences` 2065994; `storm` 3683325; `trickle` 5823986 | Held |
| | Domains, 480 s; with `OTHER_STORAGE`, 420 s | 2551853; 9622286 | **Failed** (a); held |
| | `proxy/soak.py`, 480 s; `pages/soak.sh`, 300 s, with regions and a balloon | 8687679; 1053 | Held |
| | `make soak`'s twelve fleets, two at a time at most | 9606, 265882, 383481, 393148, 477290, 588043; compressible 21886, 37563, 464805, 623613, 776794, 990832 | Held |
| | `chaos`, 100 runs each | 3007541, 3274474, 6442166, 7763506, 8118822 | Held |
| | `libvirt --moves 50`; `libvirt drain`; the test of hugetlbfs | | Held |
| | `libvirt faults`, stopped after 129 moves | 897301 | **Failed** (b) |
| | `make paging`'s tests, of huge pages and of small ones | | Held; **failed** (c) |
| `c21ad94` | Outsider | `all` 6190232; `drains` 5664817; `flows` 9003390; `hosts` 9777359; `narrow` 5100448; `never` 5465254; `rollouts` 6110216; `silences` 2193730 | Held |
| | | `crawl` 3751968 | **Failed** (d) |
| | Domains, 480 s; `libvirt faults`, stopped after 229 of 300 moves for lack of time | 9378355; 897301 | Held |
| `3d404c1` | Outsider; domains, 240 s; `proxy/soak.py`, 150 s | `all` 6022951, `short` 9346161, `storm` 3658188; 2906767; 9067865 | Held |

- **(a)** [L21](bug-l21-first-starts-hang-libvirtd.md): a fresh libvirtd hung, until its child was killed by hand. The soak also called two definitions lost, because `virsh list` timed out; both were on disk.
- **(b)** [L22](bug-l22-mounted-disk-stays-roots.md): eight moves left a disk to root. At `c21ad94` none did.
- **(c)** The second move timed out, and its guest stayed. Both tests' emulated machines shared the cores with five other runs. Starvation is likely, **but it was not traced.**
- **(d)** [C19](bug-c19-postcopy-waits-for-full-sockets.md), with its fix: a postcopy took 13.6 s, at a load of 76. Its 16 streams fell to 1 Mbit/s in all just before the pause, while other connections, and new ones, had the whole link.
  Twelve were replaced after 3 s, and then none for 10.5 s. No fault of the guest took over 7 ms. Probably their batches went from one slow stream to another while the replacements idled; C19's entry says what is only inferred.

No verdict changes: promises 22, 23 and 60 were broken already. Not run: `libvirt --moves 10 --debian trixie-backports`, `make simulate`, the fleet's and the upgrades' soaks, `disks --etcd`, and domains on hugetlbfs under faults.

## After the last fixes

The check was repeated at `f2d2ae2`, on fresh seeds and all 32 cores, at a load of up to 81, by a reader who wrote none of the product. The builds were release builds, but for the pages' soak, whose regions need the sabotage build.
**All 21 runs with real processes held. The simulator lost one VM without an excuse in a million runs.** No run showed a wrong page or a second copy, and none was repeated to get a pass.

| check | seeds | result |
| --- | --- | --- |
| Outsider, every profile, 100 s each: 3,943 moves and 788 faults | `all` 2428262; `calm` 1512511; `crawl` 3627958; `disks` 7599069; `drains` 5382698; `flows` 1049304; `hosts` 4904427; `mixed` 2997150; `narrow` 1587375; `never` 3134806; `races` 6389930; `races-faults` 2375538; `rollouts` 5678965; `short` 6874288; `silences` 7602303; `storm` 9025875; `trickle` 9536313 | Held |
| Domains, 480 s, with `POWER_CUTS WRITES`, and `LONG_FAULTS`; or `OTHER_STORAGE` | 1483131; 5738242 | Held. In each, one move was `lost`, which the soak's judge excused; their histories were not read. |
| `proxy/soak.py`, 480 s | 5278491 | Held, with no wrong answer and no grant left |
| `pages/soak.sh`, 320 s, with regions | 9683716 | Held: 331 guests, no wrong page |
| `checks/findings/run C12`, once | | Gone: the near move took 1517 ms, against 1498 ms alone |
| A million simulated runs, with 2.9 million faults | from 944055405772 | **Failed:** seed 944056238723 |

**The simulator's loss** replays with `decant-lab simulate --seed 944056238723 --runs 1 --trace`, and at `b335acc` too. The kernels do not cap TCP's backoff, as before Linux 6.15; the timeout is 30 s; new connections are blocked, and the bulk streams are dead.
A cut begins at the commit and lasts 29.5 s. Backoff keeps the other two connections silent for 21.5 s more. 80 ms after they are heard again, large packets are dropped for 29.99 s, and the guest is killed 1 s before that ends, after 80 s with no page.
So two outages, each shorter than the timeout, counted as one, because backoff took up the whole gap between them. [C3](bug-c3-uncapped-backoff.md)'s doubled timeout allows for only one.
That breaks promises 7, 21 and 31, which were broken already, so no verdict changes. This check tried no fix, and did not try it on a real kernel.

`crawl` held, but one seed does not close C19. Its judge noted three moves that sent under 3 MB/s, for up to 12.9 s, while all their bulk streams were slowed; they completed.
Not run: the fleet's and the upgrades' soaks, `disks --etcd`, the lab's soaks, `make paging`, and the judge's self-test.

## At be1b397

A tester who wrote none of the product repeated the check on fresh seeds, at a load of 86 to 402 on 32 shared cores. The builds were release builds, but for the pages' soak.
**No run showed a wrong page or a second copy. Three of 46 failed: one lost a VM to a new bug, one met V3, and one was the judge's mistake.** Reading the records found three more bugs.
None was repeated to get a pass, and no judge was changed. The outsider's self-test gave 47 of 47.

| check | seeds | result |
| --- | --- | --- |
| Outsider, every profile, 100 s each. With the next two rows: 38 runs, 4,966 moves and 1,646 faults | `all` 2102460, 4169223, 6530302; `calm` 5572627; `crawl` 5084343; `disks` 5284972, 7604018; `disks --etcd` 7916036; `drains` 1377722, 5534532; `flows` 3698468, 9312215; `hosts` 3585135, 5747571, 7251026; `mixed` 1626557; `narrow` 3475025, 6835057, 7190227; `never` 3540707; `races` 3104538; `races-faults` 6148789, 8499789; `rollouts` 5610785, 9983268; `short` 3215308, 3283855, 6138689; `silences` 5169685, 8287511, 9571474; `storm` 2466877, 4108812; `trickle` 5995544 | Held; but see (d) and (e) |
| | `flows` 6111695; `storm` 9757781 | **Failed** (a); **failed** (b) |
| With dry runs throughout; the second with `--moves-per-host 1` and no other moves | `races-faults` 5509541; `rollouts` 9429142 | Held |
| Domains, 420 s, with `POWER_CUTS WRITES`, and `LONG_FAULTS`; or `OTHER_STORAGE` | 6656821; 8970562 | Held, but see (f); **failed** (c) |
| `proxy/soak.py`, 360 s; `proxy/soak-lost.py`, 200 s | 7537533; 2274903 | Held |
| `pages/soak.sh`, 240 s, with regions | 7028953 | Held: 93 guests, no wrong page |
| `fleet/soak-status.sh` and `soak-rollouts.sh`, 200 s each; `host/upgrade-soak.sh`, two rounds from 1d217ea | 4373041; 6678378; 29096 | Held |

- **(a) A VM was lost to two silences, of 8.8 and 5.1 s, with a timeout of 10 s.** In the 5.7 s between them the destination's agent was down. It had also restarted in the first, and [K25](bug-k25-restarts-renew-the-timeout.md)'s fix
  adds up the lives of such agents, however long the gaps. `outsider/two-cuts-add-up.py` showed it 3 times in 3, and not without that restart. It is fixed: [C21](bug-c21-silences-add-up.md).
- **(b)** A `STALL` of 3.2 s, in a move that had already stayed: its guest ran again after 1 s. The controller was down, so the judge did not learn of the end for another 5.7 s.
- **(c)** [V3](bug-v3-power-cut-leaves-definition.md), which is known: the destination lost power in libvirt's Finish, and kept its definition, without autostart.
- **(d) A move's end gave two events,** three times: a new leader first heard of it from a host that had not ended it. `outsider/end-told-twice.py` showed it 3 times in 3.
- **(e) A move stayed in its pause though one connection worked,** in `narrow` 3475025, which the judge only notes. Probably its load waited for a page, which takes about as long as the 1.5 s that [C11](bug-c11-control-fails-in-pause.md) allows.
  `outsider/one-left-in-the-pause.py` depends on chance: 4 of 48 moves stayed, at a load of 380.
- **(f) libvirt's own migration goes on to a host whose agent has died,** and the guest is then paused until that is back. That happened six times; the soak does not time pauses.
  `libvirt/fallback-destination-agent-dies.sh` showed it 3 times in 3, with 16 s in which a cancel would have kept the guest running.

**Beyond the judge.** A script, which was not kept, held the outsider's records and logs against more promises:

| promise | looked at | result |
| --- | --- | --- |
| 7 | 22 deaths in postcopy with both hosts alive: each needs one unbroken silence of the whole timeout | Only (a) had none. |
| 10, 33 | 42 lost guests were gone when reported; three whose source lost power were killed in time | Held: at most 2.21 s after the timeout |
| 23, 28 | 27 silences showed `stalled_s`; 147 moves that lost their destination stayed in time | Held. Four took longer: both agents were frozen, the VMM was slow, or the checker held it. |
| 40, 45 | The throttle's peak in every move; one move at a time from each host, in 63 | Held |
| 53, 89 | In 2,988 moves and 248 cancels, none came of a refused command or a dry run | Held |
| 84 | 4,730 commands that succeeded, by count, and each incoming guest, are in the audit trail | Held |
| 96 | One event for each of 4,966 ends | (d). Others gave none near a change of leader, or two after the store was put back; those that were read are [E10](bug-e10-end-without-an-event.md). |

After a cut just as the guest resumed, 37 downtimes were over a second longer than the guest's own, since the source counts until it hears of the resume. That is how the figure is defined.

**The excused deaths.** Of the outsider's 267, 231 were of a guest whose own host or VMM was killed, or that was destroyed, and 21 are in the first row above. The other 15 were read: ten lost their other host to a power cut,
three the destination's VMM just after the commit, and two its records. The domains' three `lost` moves each had a power cut of the source.

Promise 9 is now broken, by (a); the others that these break were broken already. Not run: the lab's soaks, the simulator, `make paging`, and any fix that followed. No run tried promise 47, and only one lacked a quorum for over 5 s.

## At be02e22

A tester who wrote none of the product repeated the check on release builds and fresh seeds, at a load of 43 to 211 on 32 shared cores. The domains' and the proxy's soaks ran at `6df1854`.
**No run showed a wrong page, a second copy, or a VM lost without an excuse. Three of 24 failed, all for time.** None was repeated, and no judge was changed.

| check | seeds | result |
| --- | --- | --- |
| Outsider, every profile, 80 s each. With the next row: 1,643 moves and 368 faults | `all` 3280299; `calm` 8163759; `crawl` 1037410; `disks` 1533324; `flows` 1986611; `hosts` 1090506; `mixed` 1594031; `never` 1702019; `races` 6949892; `races-faults` 4432120; `rollouts` 2161720; `silences` 4167813; `storm` 6245434; `trickle` 2012756 | Held |
| | `drains` 8311532; `narrow` 4187215; `short` 5779519 | **Failed** (a); **failed** (b, c); **failed** (b) |
| Domains, 240 s, with `POWER_CUTS WRITES`, and `LONG_FAULTS`; or `OTHER_STORAGE` | 9175049; 8425941 | Held. In the second, two moves were `lost` when their source lost power. |
| `proxy/soak.py`, 240 s | 6703100 | Held |
| `pages/soak.sh`, 180 s, without regions | 2040105 | Held: 74 guests, no wrong page |
| `fleet/soak-status.sh` and `soak-rollouts.sh`, 180 s each | 8294083; 9645860 | Held |
| Domains, 90 s, with `POWER_CUTS WRITES`, at `9c44fd9`, after more fixes for L24, L26 and H11 | 4332317 | Held |

- **(a)** A `STALL` of 3.6 s, in a move that its source was never told to start: the leader was killed just after its order to the destination. The next led 4.5 s later, and cancelled the move 2.4 s after that.
  Why it took those 2.4 s **was not traced.** The guest never paused.
- **(b)** Three guests stayed paused for 3.8 to 8.7 s, at a load of about 200. Each was waiting at a step for the checker, which took 3.1 to 8.3 s to put its fault in place. Each ran within a second of that.
- **(c)** With no fault, a move stayed because its order "came too late", at a load of 195. By reading, the controller had taken in the source's last report about 4 s late, so that the order's time was up as it left. That is inferred.

The outsider's excused deaths were not read. Not run: `disks --etcd`, `proxy/soak-lost.py`, the upgrades' and the lab's soaks, the simulator, `make paging`, and the judge's self-test.

## What is left

- Admission counts a sparse guest's holes, but does not reserve them against other files on the tmpfs.
- The inquest's seed fixes its draws, not its timing, so a failure is read from `_record.txt` and not replayed.
- It leaves QEMU, etcd, rollouts, corrupt packets, mismatched peers and a full tmpfs to the other tests.
