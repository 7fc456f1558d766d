# CO7. A move that completed after its postcopy timeout had false figures

**Found by** the tester of the core. It showed 5 MiB sent of 140, 122 MiB remaining, and an end before that of its postcopy.

**Cause.** A source's figures are final once it gives up, and the controller joined them to the destination's `completed`.

**Fix.** Such a move is marked as lacking its source's counts. It has nothing remaining, and the destination's end.

**Test.** `a_move_that_completes_after_its_source_has_given_up_lacks_that_sources_counts` in `fleet/src/state/end_tests.rs`.
