# X11. Busy and big guests failed at round 200, before Nova could step in

**Showed.** `last-round.py`: a small, busy guest failed after 28 s, and an idle one of 768 GiB failed although it was paused.

**Found by** the reviewer of the proxy, in the review of 1d217ea.

**Cause.** A supervised move spent its rounds as fast as it could. Its forecast also counted the last scan against the caller's limit, and no round shortens that.

**Fix.** The scan is left out of a caller's limit. After 100 rounds precopy rests, with tracking on and the link free (`policy/ration.rs`). It gets an eighth of the rounds that are left whenever a limit changes,
and after rests that double from 10 s. Eight are kept for a guest that is suspended, and postcopy needs none.

**Cost.** A big guest's pause can exceed its caller's limit by the scan. A guest that calms down late is noticed only after the next rest, and after some 25 grants only a suspend or postcopy ends the move.

**Test.** The two `x11_` tests in `engine/src/source/policy`, and the one in `engine/tests/engine/progress.rs`.

**Second reader.** Let three moves rest at once. A fourth passed them, and then a suspend, a postcopy and an abort each ended one of them, with no wrong page.
