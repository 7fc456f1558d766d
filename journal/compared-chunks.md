# Compared chunks: finding dirty pages by their digests

## The problem

In `make bench` a hot KVM guest lost 0.19 s of work to a move, and one that also reads lost 1.4 s. Under QEMU's own migration they lose 0.04 and 0.22.
Write-protecting a range from outside makes KVM drop its mappings, where its own dirty log only makes them read-only. So each page costs a fault when it is next read,
and another when it is written.

`database-with-checkpoints` has no KVM, and lost 1.2 s. Its checkpointer has 4.8 µs for each page, and the two faults take about that.

## The idea

A write to a protected *huge* mapping of a tmpfs leaves it huge, so tracking by chunk costs two faults for 2 MiB. We had rejected that, since one write then dirties 512 pages.
But hashing those takes 0.25 to 0.5 ms, and the deltas already have a keyed 128-bit digest of each page that they send.

## Options

One run of each, unless two figures are given, on an idle machine with 32 cores. TLS, 25 Gbit/s, 8 GiB. Lost work, then the move's time, in s. No run had a wrong page.

| | hot | reading | hot domain, anonymous RAM |
| --- | --- | --- | --- |
| QEMU's multifd, or `virsh` | 0.036; 4.40 | 0.22; 4.43 | 0.050; 4.95 |
| By page throughout | 0.185; 3.26 | 1.43; 3.06 | 0.28; 4.08 |
| Compared to the end, with the last comparison in postcopy (3cae366f) | 0.132; 3.84 | | 0.164; 5.03 |
| Over to pages when the sending left is 4 comparisons | 0.118; 3.35 | | 0.189; 4.31 |
| At 2 | 0.093, 0.096; 3.43, 3.38 | 0.168; 3.39 | 0.154, 0.157; 4.07, 4.16 |
| At 2, comparing only what the sampler finds hot | | 1.59; 3.19 | |
| **At 1** | **0.067; 3.49** | **0.125; 3.53** | 0.158; 4.34 |

A *comparison* there is the forecast time for all eight workers to hash the suspects. Comparing to the end fails twice over: rounds cannot get shorter than a comparison, so three more were
spent at that floor, and then the guest waited 115 to 175 ms in postcopy. Both grow with the hot set.

A guest that keeps its pace writes more, so 0.3 to 1.2 GB more is sent. That is most of the added time.

## Anonymous RAM

It loses more than under KVM's log for the reason above: two faults for a written page, where that log has one, and the guest has time for one. It loses more than a file for two others.
A write splits its protected huge page, so its chunks stay unprotected, and all are suspects. And it is read by `process_vm_readv`, so a comparison took 0.38 to 0.51 CPU-s a GiB against 0.25.
The round that goes over to pages then lasts 0.2 s, and the guest faults from the middle of it on.

After that round came three or four of 25 ms, each with 4,000 pages. The faults had slowed the guest to a third, which the policy took for convergence. So during the finish it now takes the waste
to be no less than at the guest's sampled pace. We ran that once moves had 16 workers and large frames. **The machine's own CPUs then waited 13 to 79 s for its host in each group of runs,**
against 0.5 to 3.5 s in the table above, so the best run of each says most. Lost work in s, every run:

| | hot | reading | hot domain |
| --- | --- | --- | --- |
| As it is | 0.085, 0.086, 0.185 | 0.092, 0.11, 0.37 | 0.121, 0.23, 0.28 |
| Without the rule of the sampled pace | 0.117 | | 0.24, 0.26 |
| Leaving a comparison of up to 24 ms to postcopy, not 3 | | | 0.11 |

That does not show what the rule gains. With it, moves still ended with under 4 ms of sending left, after two or three short rounds, so the switchover comes later than it should. We have not found why.
The last row deserves a quiet machine. Not built: synchronous write-protection, under which the agent could lift a whole huge page unsplit. A hot chunk is written in every round, so that would spare no comparison.

## What is compared

Each comparison cost 0.25 CPU-s a GiB on that machine, and 0.13 on a Zen 5. So it is used only where it pays.

- **Hot chunks,** by the sampler. Our first rule compared every chunk of a busy guest that the samples had not yet shown to be cold. By its arithmetic that is the first fifth of the cold memory too.
  Now a changed sample must lie on both sides of the chunk, within a distance that shrinks as the first round goes on. [It also goes by what is left to send.](a-strewn-guest.md)
- **Every chunk of a file, once the VMM faults much.** No sample shows reads. But KVM's faults on a file's unmapped pages count as the VMM's minor faults, so the first few MiB are tracked by page, and show it.
  This alone takes the reading guest from 1.59 s to 0.17.
- **Nothing, unless the agent has two cores to spare.** Otherwise the time would come out of the drain. [That rule has gone](cost-of-precopy.md): compression has use for every core.
- **Nothing with postcopy forced,** which has no round in which to go over to pages. **Nor with it forbidden:** one write to a chunk that is protected whole would put a comparison in the pause, beyond the forecast.
  Such guests lose what they did.

The first prototype protected a written chunk whole again in each round, and so had to wait for the disks before each comparison. A chunk that is worth comparing is written in every round anyway.
So it is protected once, and only going over to pages waits.

**What it costs where it gains nothing.** A guest without KVM has cheap faults. `hot` and `oltp` lost 0.04 s either way, and their threads were busy for a quarter less, but alone on a link they took 3% and 9% longer.
`database-with-checkpoints` differs from `oltp` mainly by one thread's pace, which nothing outside can see. It went from 1.18 s lost to 0.04, and took 7% longer.
In `host` other moves fill the link meanwhile: 9.06 s, against 9.03 and 8.93.

**The database then seemed to slip.** On a busy machine the build that was measured above lost 0.02, 0.03 and 0.03 s. With the later changes to frames, workers and dialling it lost 0.24, 0.30 and 0.31 there,
and 1.4 and 4.8 on the machine whose CPUs were starved. Our guess: the advice changes only at peeks, which go by the pages sent, so a quicker start
has more chunks tracked by page before the sampler has seen any write. **That guess was wrong, and the slip did not come back.** Four runs of each, in turn, at a raised priority on a shared machine:

| | lost work, s | chunks by page after 0.5 s, of 4,096 | faults before the finish, thousands | faults in all of precopy, thousands |
| --- | --- | --- | --- | --- |
| Eight workers | 0.013, 0.019, 0.036, 0.023 | 50, 46, 22, 46 | 15, 15, 5, 15 | 105 to 123 |
| Sixteen (4c027de0) | 0.012, 0.019, 0.024, 0.018 | 48, 54, 30, 54 | 5, 16, 6, 16 | 61 to 73 |
| That, advising at every tick of the first 300 ms | 0.032, 0.016, 0.131, 0.058 | 50, 16, 16, 48 | 18, 5, 5, 16 | 61 to 88 |
| Sixteen, with the comparison forecast for eight | 0.025, 0.008, 0.015, 0.074 | 22, 20, 28, 29 | 5, 5, 5, 6 | 57 to 70 |

The last row's change does nothing at the start, so its counts there show how far chance moves them. At least three quarters of the faults come in the finish. Neither change was kept.

The large losses came with starved CPUs. At a load of 65 on 32 cores, and half the RAM, five runs lost 0.11 to 0.27 s. Two more lost 0.8 and 2.1 s: precopy took twice as long, and ended
before the finish had begun, so postcopy lasted 0.7 and 1.5 s. None of the seven had over 20 chunks by page after 0.5 s. Eight workers were not run at that load, so sixteen may yet bear it worse.

## Where the added time goes

On an idle Zen 3, with a trace of each round. Ratios are to the wire limit, and every run is shown.

| | compared | by page throughout |
| --- | --- | --- |
| `host`: ratio; GB that its hot guest sent | 1.107; 10.02 | 1.093; 9.86 |
| `database-with-checkpoints`: ratio; lost work, s | 1.291, 1.310; 0.085, 0.154 | 1.183; 1.15 |

So comparing is over half of what `host` has lost since 39a7c91, and most of what the database has. The database's 7 GiB are hashed nearly three times, and no such round takes under 0.13 s, however little it sends.

**Pages that go again are the price of a short brownout.** Hot chunks go last already. The hot guest's resends are 1.4 of the 1.7 GB that `host` sends beyond its memory.
To send them only once is [the early switchover](switchover.md), which costs that guest 0.3 s of work.

**The finish overran,** in three ways. The policy was asked only after each 32nd of memory sent, and the database's last round went 139 ms without that. Chunks that had just gone over to pages looked coldest, and were scanned again
ahead of the last suspects. And a chunk's comparison was planned as 128 pages sent, where it takes about 450, so scans were long, and a round waits for its last.
Now the finish has a peek at each tick and takes suspects first, and a comparison counts as 384 pages. The three were timed only together:

| | before | after |
| --- | --- | --- |
| Hot KVM guest: time; lost work, s | 3.46; 0.091 | 3.42; 0.081 |
| The same, on a busy Xeon | 3.65; 0.137 | 3.42; 0.057 |
| Hot domain | 3.85; 0.108* | 3.83; 0.097 |
| Database: ratio; lost work, s | 1.264; 0.12* | 1.261; 0.104 |
| The same, on a busy Xeon | 1.191; 0.031 | 1.208; 0.032 |

These are single runs, but for the earlier medians at *. **The gain is within the scatter,** and the database's 0.1 s is not shown to be met.
Its loss goes with its postcopy: 43 to 64 ms, where the policy aims at 33. The forecast for rounds of deltas jumps between 10 and 65 ms, by whether the link happens to be full at the peek. That is the next thing to mend.
On the Xeon, starting the finish at two comparisons gave 1.217 and 0.013 s, and halving the sending left to postcopy 1.246 and 0.034. Neither was kept on one run, and the first had cost the hot guest more above.

## The rules, and what catches their breach

`protocol/tests/digests.rs` runs the real backlog, digests and page versions through every order of two rounds, and random walks through four. It finds a stale page without any one of these rules.
`make page-soak` plants each in the real agent, under guests that have an exact oracle, a balloon and direct reads. Each was caught within 25 s.

| rule | deliberate bug |
| --- | --- |
| Protect by page before the last comparison | `ComparedBeforeProtected` |
| Wait for the disks between the two | `ComparedBeforeDisks` |
| Hash the very bytes that are sent | `DigestFromLivePage` |
| Every read forgets its page's digest first | `DigestOutlivesItsCopy` |
| A chunk is unwritten only while it is mapped huge and protected | `UnmappedChunkTrusted` |

The prototype forgot a digest at a retransmission. But a read that fails is repeated too, so the rule now names no cause.
A sixth rule came from reading the code: a page can be a hole when it is queued, be filled before it is read, and then compare clean, so that nobody watches it for the balloon. A chunk is watched whole as it goes over to pages.

Digests die with their agent and their attempt, and a session that opens after the pause takes every page that is not final for missing. So restarts need no rule.

## What we got wrong

- **The soak missed the first two bugs,** in 100 moves each. Its guests were so small that a comparison was never worth ending. With guests of 193 MiB, both showed in 9 s.
- **A comparison is a long scan, and no worker was woken for the link meanwhile.** Scans also waited for each other until the queue had nearly run dry. Rounds at the floor took 90 to 130 ms, and 70 once that was mended (on a busy machine).
- **We timed domains on a busy machine,** and saw them lose 1 to 3 s while they were not even tracked. Their vCPUs were waiting for cores. That run also forecast a comparison of 63 ms, by CPU time, before a postcopy of 929. The forecast now goes by the clock.
- **Prefetching** 1, 4 or 32 pages ahead of the hash, or none: 133, 126, 190 and 160 ms a GiB on the busy Zen 5. On the idle machine 1, 4 and none were all within 8%.
