# T1. Two tests raced a move that switched over by itself

**Showed.** Under load, `prometheus_follows_a_move_…` and `the_controller_is_as_its_document_says` failed now and then. Their slow move had ended before they asked for postcopy.

**Found by** those two tests. Who ran them is not recorded.

**Cause.** The tests were wrong. They took a move at 125 kB/s to stay in precopy for minutes. But their guest rewrites all its memory, so precopy gives up as soon as it has reliable rates, as it should. Left alone, the move switched over within about 2 s, five times of five, and so it did with 1d217ea.

**Fix.** The guest writes as much memory as fast, and has three times as much beside it that it never writes. Precopy does not give up while cold memory is unsent. Five such moves were all still in precopy after a minute. The tests assert what they did.

**Cost.** None.

**Test.** Those two, in `lab/tests/lab/monitoring`.

**Third reader.** The hot 32 MiB, the rate and the assertions are unchanged, and `page.rs` already had such a guest.
