# HA7. A copy to another slice of one export was skipped

**Found by** the tester of the handover.

**Showed.** The guest ran on blank sectors.

**Cause.** Only the name and the server were compared.

**Fix.** Another slice is a place to copy to, whose whole image must be blank. A disk that is not copied keeps its slice.

**Test.** `another_slice_or_a_vouched_stranger_is_not_the_same_disk`.
