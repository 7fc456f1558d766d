# A copy ahead stayed `fresh` after one of its disks had gone

**TC4.** Found by an outside test of the core.

**How it showed.** One of two seeds gave way to another guest's move. `--prepare` still exited with 0, and the move sent 217 MiB in place of 16.

**Cause.** The destination ended the order only once the domain had no seed at all.

**Fix.** It ends the order once it has fewer seeds than its last pass has sealed. The next order copies the disk again, or is refused.

**Test.** In the lab, `a_copy_ahead_is_not_fresh_without_one_of_its_seeds`.
