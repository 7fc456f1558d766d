# K28. A held copy whose RAM cannot be opened never gives up

**Showed.** From the code. It tries for a session every 100 ms until it is resolved. Any held copy also keeps its place on the link, and its deltas' hashes.

**Cause.** A source with no pages to serve fails each session as if its dial had failed, and a held copy has no timeout.

**Test.** `known_issue_k28_…` in `engine/src/source/tests.rs` shows that it is still trying after two seconds. The place on the link is known only from the code, and has no test.

**Still open.** No fix was tried. It should give up, and say so.
