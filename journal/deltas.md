# Deltas: sending only the blocks that changed

## The problem

A database changes a few hundred bytes of a page, and the whole page went again. So precopy could not converge on `oltp`, `heap` or `far`, and
their guests lost 1 to 8 s of work in postcopy. On real guests about a fifth of the 256-byte blocks in Redis's written pages change, two fifths of
PostgreSQL's, and nearly all of a JVM's. An agent may use 256 MiB plus 1% of the memory that it moves, which is 41 bytes a page for a large guest.

All figures here are single runs on a machine that was badly overloaded (a load of 30 to 370, on 32 cores). Bytes and memory can be
trusted. Times show only large differences, and none of them says whether a target is met.

## Options

| how the source learns what changed | |
| --- | --- |
| Keep copies of hot pages, as XBZRLE does | Not built. The limit would hold about 85,000 copies for `oltp`, which writes all over 1.9 million pages. |
| **Keep tags of each copy that was sent** | Built and kept. |
| Ask the destination for the tags of its stale copies, before each batch | Built in 99cd03f, and removed in fb5b35d. |

Both that were built put the same deltas on the wire. Each cell lists its runs in order.

| guest | wire ratio: keep | ask | postcopy, s: keep | ask | agent, MiB: keep | ask |
| --- | --- | --- | --- | --- | --- | --- |
| `oltp` | 9.58, 2.44, 2.39 | 7.98, 2.78, 2.44 | 9.9, 0.58, 0.39 | 4.4, 1.10, 0.95 | 142 | 59 |
| `heap` | 1.41, 2.77, 1.34 | 1.39, 1.62, 1.42 | 0.09, 2.2, 0.10 | 0.08, 0.45, 0.10 | 97 | 57 |
| `far` | 1.11, 1.11 | 1.11, 1.11 | 0.025, 0.026 | 0.035, 0.043 | 68 | 51 |
| `hot` | 1.69 | 1.69 | 0.15 | 0.22 | 137 | 53 |
| 2 GiB, compressible, 160,000 writes of 1 KiB a second, 5 Gbit/s | 1.06 | 0.99 | 0.15 | 0.11 | 75 | 56 |
| 1 GiB, 80,000 writes of 64 B a second, 2 Gbit/s, 2.5 ms of delay at each host | 1.13 | 1.19 | 0.09 | 0.05 | 54 | 46 |

The first `oltp` runs were at loads of 370 and 230. With deltas off, `far` had a ratio of 3.05 and 2.7 s of postcopy under the same brownout goal,
and sent 6.5 GB in place of 2.3.

## The choice

The runs do not separate the two. Keeping was a little ahead on `oltp` and `far`, and behind on others, all within the noise. We kept it for what it
does not need. Asking puts a round trip and a second pass of hashing before every batch, also in the pause and in postcopy, where the guest waits. A fetch
would need its own message to gain at all. And a writer that waits for tags is a new way to stall, which the watchdog would have had to learn.

Keeping has two costs, and asking has neither. It takes 36 bytes a page. And it must hash a page the first time, before anyone knows whether that will pay:
on `quiet`, a profile gave hashing 14% of the source's CPU and 8% of both agents'. So the first round is now hashed only if the sampler sees small writes,
or while the link is full anyway. With one core for each agent, a 2 GiB `quiet` then hashed about a fifth of its pages, going by the agent's memory. Its times
were all noise: ratios of 3.5 and 3.9 without deltas, 2.7 and 4.8 when always hashing, 3.1 and 2.5 now. Where the link is the limit, `quiet` still pays the 8%.

We did not go by small writes alone, because a guest may start them late. One that begins 120,000 a second in the middle of its first round
has a ratio of 1.15, against 2.55 with deltas off. If the source's CPU is the limit, such a guest does send its pages whole a second time.

After the first round each chunk decides for itself. Sixteen pages in a row that save under an eighth turn its hashing off, but for one page in 32,
which can turn it on again.

## Short tags, and one strong check

Sixteen tags of 128 bits would be 6% of memory. But tags need not be safe if the patched page is checked, which is how rsync works. So a tag is 16 bits of a
block's POLYVAL, and a delta carries the 128-bit digest of the whole page. A changed block that keeps its tag costs a refusal and one whole page. That
happened to 2 to 15 deltas in 100,000, so the path of a refusal runs in every large move and cannot rot.

| for one page, in the cache | ns |
| --- | --- |
| **`polyval`: 16 blocks, then their hashes** | 445 to 620 |
| GMAC from `aws-lc-rs`, for each block | 860 to 1,030 |
| GMAC for the page, and CRC-32C for tags | 340 to 400, but a guest could choose its tags |

- **A base is named by its contents**, with 4 bytes of its digest. A round cannot name it: a lost batch is read anew in its old round, and either copy may land.
- **The destination patches a private copy**, and stages the result like a page that came whole. The guest's memory never holds half a patch, and the stage's
  rules did not change. A page that an earlier agent left is never a base.
- **The key is drawn by the source**, and goes in the handshake. We meant to derive it from the ticket, until we saw that the controller draws tickets from the
  same generator as the ids that it shows to anyone.

## What we got wrong

- **We expected bytes to be what limits a round.** The first link charged each batch at its raw size, and sized batches by the rate in bytes. So smaller frames made
  smaller batches. `oltp` had 2.5 s of postcopy with kept tags, and 54 s with asking. Both were measured again after the link was replaced.
- **The first sabotage of the base proved nothing.** It took the destination's checks away and relied on slow streams to let deltas overtake their bases. The checker did
  find a wrong page, but only one in each run: about what the unchecked tags would miss by themselves, and sound runs showed almost no overtaking. Now
  the source takes a lost copy for a base, and the digest is skipped only on a wrong base. It gives 178 to 1,169 failed checks (10 runs).
- **A tag from the live page did almost no harm at first** (0 and 1 wrong pages), even without the digest, because the base's name came from the live page too and so the delta was refused.
  With that check off as well it gives 50 to 649 (8 runs).

## How it is tested

The model check has deltas in three more worlds (1.5 million states) and in 1,500 random walks, with colliding tags as a fault. It catches a delta on the wrong base, an
unchecked page and an ignored refusal. The fuzzer's `deltas` target and a story under `shuttle` run the real stage; the former fails if a page that an earlier agent left is taken
for a base. Forty runs of chaos sent 101,132 deltas, of which 1,663 were refused, and broke no promise.
