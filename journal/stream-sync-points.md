# Stream sync points, and what we took from them

## The problem

Sixteen streams do not keep order among themselves. A page that is sent in round 5 on a slow stream, written, and sent in round 6 on a
fast one, arrives new first and old last. Nothing fails, and the guest later reads old data.

## How others do it

| system | sync point | cost |
| --- | --- | --- |
| QEMU multifd | A sync packet on each channel and a flush on the main one. Receivers park until all have come. Up to 8.0 this happened every 50 ms; since then, once a pass. | All channels go at the pace of the slowest, at each sync. |
| Cloud Hypervisor | A gate after each round, on the sending side. | The same, plus an idle link while the gate is shut. |

Both rest on one fact: a page goes at most once between two sync points, so order matters only across them.

## What we took

That fact, and that once a round is enough. Every frame names its round. The first engine (`ec512c2`) ended each round with a fence
frame on every stream, and parked the next round until all had come.

It also had each page remember the round of the copy that it holds, as a second check. That check turned out to be the whole answer: if
the late copy is refused, the early one need not wait. It covers three races with one rule, where parking covers one:

1. round 5's copy after round 6's;
2. any copy from a stream that has been given up, or from an earlier session;
3. a bulk copy after the guest has fetched and written the page, because *final* is the highest round.

So precopy needs no closing at the pause, and a retired stream need not be proven dead. [fence.md](fence.md) compares the two.

## The hazard that moved

With order decided by round numbers, the copy with the highest round must be the one read after the page was last protected. Our first
sketch let each stream protect its own batch just before reading it. A slow stream of round 5 could then protect a page *after* round 6
had read it, erase the only trace of a write, and have its own fresher copy refused. We saw this on paper. Protecting and assigning a
round now happen together under one lock, and `protocol/backlog.rs` states the rule.
