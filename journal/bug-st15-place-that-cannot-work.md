# ST15. A dry run passed a place that could never take the copy

**Found by** the tester of the storage connectors.

**Showed.** A device that was too small, or an encrypted overlay, failed every move.

**Cause.** Nothing looked at the size or the backing file of a place that existed.

**Fix.** A blank file that does not fit is made anew. Any other such place is refused, in the dry run too.
From the same tester's reading, a plain overlay on an encrypted base would have been copied with that base in the clear. That bars the move.

**Test.** `an_image_that_no_agent_can_make_…` and `an_encrypted_base_is_not_copied_into_a_plain_image`.
