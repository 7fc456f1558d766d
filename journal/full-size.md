# A guest at full size

## The problem

The hardest VM has 256 GiB and dirties 2 GB/s, and no machine of ours holds two. A sparse guest once stood in for it, but holes are no longer armed, so its scans were five times too quick.

## Phantom pages

| option | |
| --- | --- |
| All pages phantom, with a writer and a dirty bitmap in the agent | Our prototype. No real guest writes, so it shows no lost work, and the kernel finds none of the dirty pages. |
| **A real hot set, and phantom pages for the rest** | The guest writes a phantom page by raising its version and lifting its protection through its own userfaultfd. So the tracker runs as ever. |
| A Cargo feature, with a build of its own | Three more minutes, and the tests could not use it. Phantom pages are in debug builds, as holds are. |

[docs/bench.md](../docs/bench.md#a-guest-at-full-size) says what that leaves out. It matters most that phantom chunks are never compared: a busy KVM guest on a file has digests for all its RAM, another 1 GiB at this size.

## What grew

`bench full`, on 32 idle EPYC cores with no limit on either agent's. **Each row is one run, and the changes were timed only together.** In the first row the machine's own host was busy.

| | ratio | postcopy, s | agent, MiB | lost work, s |
| --- | --- | --- | --- | --- |
| 256 GiB, before (a9c5da51e) | 1.102 | 0.43 | 1,709 | 1.24 |
| After, with [a trial](#what-did-not-pay) that was then dropped | 1.082 | 0.34 | 451 | 0.90 |
| That at 1 TiB, 60 Gbit/s and 4.8 GB/s | about 1.13 | 1.12 | 604 | 1.40 |

The start of the last report was cut off, with its verdict on the pages, so its ratio is from the policy's log. Its first round ran at 58 Gbit/s throughout, and nothing timed out.

**The agent's memory was not where we looked.** We had blamed hashing the first round. But by its arithmetic most came later: each of 700,000 scattered writes to cold memory took a group of 85 signatures.

| option | |
| --- | --- |
| A fixed share of RAM | A database that changes a little of each page of 200 GiB would lose its deltas, and by the formula of [the rounds](cost-of-precopy.md#the-bars) take 1.7 times as long. |
| Forget the oldest group | Cold memory goes first, so that needs no policy. But the scattered writes would push out the hot set's signatures just before their use. |
| **That, with a budget that follows the small writes, and no new group for a few scattered pages** | Kept. A guest of up to 32 GiB is as it was. |

**A peek** cloned two bitmaps under the outbox's lock and filled one, which took 21 to 29 ms before any page was armed. It now counts by chunk.

**The switchover** waited for 10 ms of sending to be left, which rounds that each take a peek of 60 ms never reach. On a busy machine it spent 4 s on rounds that gained nothing. It now takes a peek and a half of sending for enough.

**The last scan** takes the hottest ranges first, and their pages go while the rest is scanned.

## Postcopy misses its bar of 0.15 s

A peek of 256 GiB took 54 to 70 ms on eight threads: 1.7 CPU-ms a GiB to walk 512 MiB of page tables. That is paid twice.

- **Before the pause.** No round is shorter than a peek, in which the guest dirties 40 ms of the link's time. Precopy ended with 92 ms of sending left.
- **After it.** The same walk is 27 ms on 16 cores at best. With its 2,048 clean lists it seems to take about 0.15 s: a nearly idle 96 GiB with postcopy forbidden paused for 58 ms, against a limit of 50.

Not tried, and in this order of promise:

1. Peeks that skip cold memory in the last rounds, which would then be as short as a guest's of 16 GiB.
2. The destination publishes page by page from 60 ms after the pause, which makes sending up to three times as slow. That delay should grow with the last scan.
3. Clean lists of more than 128 MiB a frame, which needs a feature.

## With postcopy forbidden

| option | |
| --- | --- |
| Leave the scan out of the limit, as libvirt does | The move always ends, and breaks a limit that someone has chosen. The default cannot be told from a choice. |
| Scan before the first page | A file's page tables are made only by arming it, so there is nothing to time. |
| **Time the scan on what has been sent** | It goes by CPU time, of nearly clean memory, in three peeks in a row, so it is a lower bound. On two cores 256 GiB was given up after 8 GB. |

A limit that is only just out of reach, or a host whose cores are taken, still shows only after the first round. A retry then [sends only what differs](resuming-a-failed-attempt.md).

## A session that reopens

After the pause it sent every page that was not final, which is all of RAM if the clean lists had not come. The reason was a destination that may have restarted, and knows only its final pages.
But a page is clean only once its latest copy has been acknowledged, and that copy is in a file that outlives the agent. A destination carries on after a restart only once the guest is paused, when no acknowledgement of precopy counts any more. And a final copy of a clean page has the same bytes, so half of one does no harm.
So the source keeps its backlog, and a restarted destination takes its word. The model check has two worlds for that, and the simulator has it in two seeds of three.

A *source* whose agent restarts has lost its backlog, and still sends all that is not final. Digests could spare that, for 64 CPU-s at 256 GiB.

## What did not pay

[A domain of 40 GiB](cost-of-precopy.md) lost 0.3 s in a late round of sparse chunks. The branch `trial-scattered-pages` sends those in the last round before the finish, and leaves later ones to postcopy.

| one run each | ratio | lost work, s |
| --- | --- | --- |
| Without | 1.266 | 0.67 |
| With | 1.270 | 0.74 |

Its log shows why: the round that goes over to pages lasted 0.96 s, and all later ones 0.2 s together. The loss is in that round, which only another tracker or more cores can shorten.

A quiet domain at 100 Gbit/s took 8.0 s, and a bare copy 5.4. The source's eight cores were over 90% busy nearly throughout, and both hosts took 2.47 CPU-s a GiB against the copy's 1.93. Nothing was tried for it.
