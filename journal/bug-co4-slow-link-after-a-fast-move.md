# CO4. After a fast move, a link that had turned slow failed move after move

**Found by** the tester of the core. At 5 Mbit/s, moves failed with "no page reached the destination for 10s", though the link was full.

**Cause.** Frames were sized by the rate of the last move. Sixteen of 1 MiB shared the link, so none was whole in time, and replacements added more.

**Fix.** [A congestion window](congestion-window.md), which each session earns anew, and which bounds the size of its frames.

**Test.** `a_link_that_is_slow_as_a_whole_is_kept_full_and_is_not_flooded_with_replacements` in `core/src/source/pool/tests.rs`. `outsider/slow-link-after-a-fast-move.py` has not run since the fix: it needs a move of 6 Gbit/s first, and the machine was too busy. Its `control` completed in 45 s at 4.9 Mbit/s, with no page sent twice.

**Still open.** That fix [was undone](congestion-window.md), with its unit tests. So was [a second](congestion-window.md#a-second-attempt-narrow-only-on-a-slow-path), with which the script passed three runs of three. The script is expected to fail.
