# Events from stored outcomes

**Problem.** A move's end was published after it was stored, and a leader that died between the two left no event ([E10](bug-e10-end-without-an-event.md)). Rules about which ends were news had grown to four, and each left a case.

| option | cost |
| --- | --- |
| Publish, then store | An event could tell of an outcome that the next leader does not share. |
| Each leader repeats the latest outcomes | No write, but up to 1,000 repeats a takeover, and no bound on which is the latest. |
| Store as untold, publish, store as told | The first choice. One more write for each move, but a leader that died between the last two steps had the end repeated. 39a7c91 had promised exactly one, so a program that counted ends could go wrong. |
| The same, and each reader drops repeats | Written, and never merged. It mended `decant events --follow`, and no other reader. |
| **Store the event itself, then publish; a watch resumes by a cursor** | Chosen. Two more records for each move, in the same transaction as the mark, and one more round trip to the store before the event shows. A host's write quota now covers 25 moves a second, not 40. |

The four rules went. An outcome that 39a7c91 stored has no mark, and counts as told.
A host that is added with moves in its history now gives an event for each, once.

No protocol gives exactly one to a reader that keeps no state: if the connection breaks, nobody knows whether the last line arrived. Such a reader gets what 39a7c91 gave, which is no repeat from the next leader, and no event if the leader dies between storing and sending it.
The cursor also closes a gap that only a big fleet has. A new leader publishes an event for each host and move that is not at rest, which at 4,000 hosts can push the ends out of the 4,096 that are kept before any reader has reconnected.
