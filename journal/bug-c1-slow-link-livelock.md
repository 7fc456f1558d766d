# C1. A link that turned slow killed the guest, or made a precopy endless

**Showed.** With the source's link cut to 5 or 10 Mbit/s for two minutes, a guest in postcopy was killed for "no page", while the link was full of pages.
A precopy sent the same batches for ever.

**Found by** the reviewer of the state machines and the link, in the review of 1d217ea.

**Cause.** A batch keeps the size that it had on the fast path, and its timeout is at most 3 s, so every copy of it timed out. The backlog then forgot the copy's id,
threw away the acknowledgement that came late, and sent the batch again before anything new.

**Fix.** A batch remembers its earlier ids, and an acknowledgement of any of them settles it, unless that refuses pages or precopy has ended meanwhile.
Two more steps of the same loop are gone. A replacement connection is no longer closed while TCP is still delivering its first frame. And the destination
counts the bytes of a frame that is only partly there ([C2](bug-c2-timeout-charged-with-recovery.md)).

**Cost.** None. Batches that time out on a slow link are still sent twice, which wastes part of it.

**Test.** `protocol/src/backlog.rs`: `a_late_acknowledgement_settles_a_batch_once_unless_it_refuses_pages`. The simulator now slows paths to as much as 4 s a page.

**Second reader.** Read for a stale page, and found none: both copies of a batch have one round, the pause forgets every earlier id, another session's ids do not count, and a delta on the wrong copy is refused.
Its test fails if a batch forgets its earlier ids.
