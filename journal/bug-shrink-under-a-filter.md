# After a shrink and a growth under a filter, a guest read its old data

**SK3.** Found by the seeds' soak.

**How it showed.** A disk with `copy_on_read` was copied ahead, shrunk, grown again and moved. The guest read its old data where the source had zeros, in 5 of 5 runs.

**Cause.** The bitmaps are on the filter, and a resize acts on the node below it.

**Fix.** A bitmap on a filter only keeps the seed close. The move compares that disk, so both hosts read all of it on the drain's clock. See [trusting contents](trusting-contents.md).

**Test.** In the lab, `after_a_shrink_and_a_growth_under_a_filter_a_seed_is_compared`.
