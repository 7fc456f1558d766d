# A8. Strangers held the standby threads, and no timeout ran

**Found by** a review of what the documents admitted.

**Showed.** On a destination that could start no thread, silent callers took its eight standby threads for 3 s each. A source had to win one back by chance. Each caller that was dropped restarted the postcopy timeout, so a guest whose source was dead waited for ever.

**Cause.** A connection names its move only after its handshake, so every caller was taken for a possible source.

**Fix.** Those threads are only for the addresses from which committed moves came, and only a dropped caller from one of those restarts the timeout. Others share two more threads, for a source that dials again by another route.

**Cost.** Two idle threads. A stranger on a source's own address is still taken for it.

**Test.** `silent_strangers_…` in `engine/tests/engine/threads.rs`.
