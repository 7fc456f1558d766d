# Events from stored outcomes

**Problem.** A move's end was published after it was stored, and a leader that died between the two left no event ([E10](bug-e10-end-without-an-event.md)). Rules about which ends were news had grown to four, and each left a case.

| option | cost |
| --- | --- |
| Publish, then store | An event could tell of an outcome that the next leader does not share. |
| Each leader repeats the latest outcomes | No write, but up to 1,000 repeats a takeover, and no bound on which is the latest. |
| **Store as untold, publish, store as told** | Chosen. One more write for each move, and a repeat only if a leader dies between the last two steps. |

The four rules went. An outcome that 39a7c91 stored has no mark, and counts as told.
A host that is added with moves in its history now gives an event for each, once. The proxy's move that stays in doubt has nothing in the store, so each leader tells of it again.
