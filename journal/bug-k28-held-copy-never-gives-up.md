# K28. A held copy whose RAM could not be opened never gave up

**Showed.** From the code. It tried for a session every 100 ms until it was resolved.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** A source with no pages to serve failed each session as if its dial had failed, and a held copy has no timeout.

**Fix.** It logs why, tells the destination once that no page will come, and stops. The copy stays `held`, and can be resolved as before.
A held copy that can serve keeps its flow on the link and its hashes, to serve with. An idle flow is neither queued nor busy, so it holds up no other.

**Cost.** None.

**Test.** `k28_…` in `engine/src/source/tests.rs`.

**Second reader.** Read, and its test rerun. Giving up ends a guest that still waits for pages, as its timeout would. A shortage of memory or descriptors does not count as RAM that cannot be opened. Without the fix its test fails.
