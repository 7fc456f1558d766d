# A timeout closes nothing

## The problem

a9b7608 lost or hung a VM in seven ways that had to do with connections ([A1 to A5, S1 and S2](second-findings.md)). Most shared one cause: it answered a timeout by
closing something, and trusted that a replacement could be had. With new connections blocked, each blip cost one for good.

## The choices

| question | options | why |
| --- | --- | --- |
| When may a stalled stream be closed? | When its replacement is open, as the audit suggested; or **when its replacement has delivered a batch** | With a wrong MTU on some flows, a replacement opens and then carries nothing. So a new stream is on probation, with one batch at a time, and gets no retransmission. |
| How does a stalled stream recover? | By a late acknowledgement; or **by a ping sent behind the stuck frames** | The acknowledgement may have been lost with the control connection. The pong proves both directions of that one connection. |
| What follows a long cut? | A new session, with the old one kept until the new one works; or **no new session: replacements join the old one** | Two live sessions are a second mechanism. A joined replacement needs no list of final pages, which was the one large message to the source (A2). |
| And after the source's restart, if that list cannot pass? | Wait; or **send every page after a second** | The destination then has to count pages that it already had as progress, or it would kill its guest during the repeat. |
| TCP's backoff after a cut (A4) | Spare connections, pinged in turn; or **`TCP_RTO_MAX_MS`** | One socket option. It needs Linux 6.15, and [the promises](../docs/promises.md) say what holds before that. |
| What ends a destination that never got the commit, if the held source goes on serving (S1)? | The source says `InDoubt` after a while; or **pings are no progress in `Loaded`** | An older destination that has just resumed its guest would kill it on that word. |

Only the bold options were built. The decisions are now in `source/pool`, which has no I/O and takes the time as an argument.

Capping the RTO has a trap, found by reading the kernel: `tcp_retries2` is turned into a time by the capped RTO, so a connection would die after about 15 s of a cut. `TCP_USER_TIMEOUT` puts that back.

## What we got wrong

The first version (dc9ee41) passed all five fleet files and 300 chaos runs. Then one run of the short chaos test lost a VM, in 10 of 40 replays, through two cases that we had seen and waved through:

- **The destination still closed an urgent connection when its replacement said hello.** We had judged that too rare to matter. In that run it was the only connection that carried pages.
- **A pong from before the stall ended the stall.** We had put the cost at one more timeout. But the control connection is pinged all the time, so its pong could be ahead of the stuck
  frame; it then counted as the one good carrier, with no batch that could time out. A stalled connection now needs a ping that was sent after the stall.

With both fixed (5c3ea61), 24 of 24 replays passed. `workloads/fault-urgent-alone.toml` keeps the case. The fetch timer also timed the gap between answers, so a trickle hid a wait of 13 s; it now times the oldest fetch.

## Left

- If every stream is slow but none stalls, a postcopy goes at their pace while the control connection idles: 51 s in place of 5, with one stream at 2 Mbit/s. From the source it looks like a slow path.
- An urgent connection that recovers after it was replaced stays open until the session ends.
