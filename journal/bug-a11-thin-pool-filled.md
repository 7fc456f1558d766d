# A11. A copy could fill a thin pool

**Found by** the audit of what the documents admitted.

**Showed.** From the code. A full pool stops every guest that has a volume there.

**Cause.** A device was taken to need nobody's space.

**Fix.** A thin volume's pool stands for its file system, in the booking and in the watch. The figures are `dmsetup`'s.

**Test.** `a_thin_volume_shows_what_its_pool_has_left_on_debians_kernel` reads a real pool. No test moves a domain into one, since the lab's hosts have no device mapper.
