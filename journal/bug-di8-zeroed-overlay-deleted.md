# DI8. An overlay with only zeroed clusters was deleted

**Found by** the tester of the disks.

**Showed.** The destination had an overlay whose guest had zeroed 2 MiB of its base. A move removed it.

**Cause.** It was read without its backing file, and so as all zeros.

**Fix.** An overlay is blank only if it has no cluster of its own (`disks/occupant.rs`).

**Test.** `a_place_that_holds_anything_is_kept_or_refuses_the_move` in `lab/tests/lab/disks/kept.rs`.
