# R7-SK6. A repeated `--prepare` gives a refusal that no longer holds

**Showed.** A copy ahead was refused while its destination's disk was full. Once that was freed, the next order at once exited with 3 and the same cause, though it had started a new try.

**Found by** [the seeds' soak](seeds-soak.md).

**Cause,** as read. `renew` in `kept/sender.rs` wakes the sender, and leaves its state at `Refused`, which the answer repeats.

**Open.** No fix has been tried yet.

**Test.** `disks/prepare-repeats-a-refusal.sh` is expected to fail.
