# The fence: park every stream, or refuse the late page

## The problem

A page's copy from round 5 must not land on its copy from round 6. [Stream sync points](stream-sync-points.md) tells how others see to that.

## Options

- **Park all streams** (`ec512c2`). Each stream ends a round with a fence frame, and nothing of the next is placed until all have come.
- **Park only the streams that touch a page with an older copy outstanding.** Not built as such. The destination would have to know what
  is in flight, and once it keeps a round for each page, the next option needs no parking at all.
- **Fence at each page** (`protocol/src/claims.rs`). The newer copy lands at once, and the late one is refused. It costs a byte a page.

Both workloads have a 2 Gbit link and forbid postcopy. In `fault-straggler.toml` one stream of 16 has 1 Mbit/s, and is soon replaced. In
`more/mild-straggler.toml` it has 30 Mbit/s, and stays. Three runs each, the two builds side by side on a busy machine:

| workload | fence | outcome | drain, s | sent, GB | rounds | pause, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `fault-straggler` | all streams | moved | 6.14, 6.14, 6.16 | 1.52 | 5 | 34, 35, 34 |
| | each page | moved | 5.05, 5.06, 5.07 | 1.25 | 4 | 33, 36, 40 |
| `mild-straggler` | all streams | **gave up, 3 of 3** | | 1.11, 1.53, 1.78 | 13, 12, 17 | |
| | each page | moved | 2.93, 2.88, 2.91 | 0.68 | 5 | 29, 35, 86 |

The last run of each on `mild-straggler` came one after the other, on four cores that another measurement was using.

**This compares two engines, not only two fences.** The later one also has the link scheduler, rests a slow stream, and protects each chunk
just before sending it. That last change sends fewer bytes, and probably explains most of the first workload's gain. We did not build
parking into the later engine, so these runs cannot say how much is owed to the fence alone.

## Why each page

It is no slower in any run, and it is less code with one rule for three races. A stream that has stopped is replaced under either fence,
so the case that tells them apart is the stream that is only slow. Parking makes every round last as long as that stream's queue, the
guest dirties memory meanwhile, and the rest never fitted in 50 ms: the best that `ec512c2` could offer was 54, 160 and 160 ms.
