# CO4. After a fast move, a link that had turned slow failed move after move

**Found by** the tester of the core. At 5 Mbit/s, moves failed with "no page reached the destination for 10s", though the link was full.

**Cause.** Frames were sized by the rate of the last move. Sixteen of 1 MiB shared the link, so none was whole in time, and replacements added more.

**Fix.** [A congestion window](congestion-window.md), which each session earns anew, and which bounds the size of its frames.

**Test.** `a_link_that_is_slow_as_a_whole_is_kept_full_and_is_not_flooded_with_replacements` in `core/src/source/pool/tests.rs`. `outsider/slow-link-after-a-fast-move.py` measures it: 24 MiB sent for a guest of 24 MiB, at 5.0 Mbit/s.

That fix was undone. [A second](congestion-window.md#the-second-attempt-comes-back) is in the product.
