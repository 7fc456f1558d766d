# X13. A late poll saw a lost guest as completed, or a failed move as running for ever

**Showed.** `late-poll.py`: Nova's poll came 3 s after a failure in postcopy, and got libvirt's own view of the domain.

**Cause.** The proxy waited 1 s for a last poll, and then forgot the job.

**Fix.** A job that has ended stays in its caller's session until that has polled it, or orders the domain's next move. It no longer keeps the domain busy, and the wait is gone.

**Cost.** None.

**Test.** `x13_a_late_poll_still_sees_how_the_move_failed`.

**Still open.** Only the caller's own poll is mended. `virsh domjobinfo --completed` is libvirt's, and says `Completed` of a lost guest, since only a Confirm of success ends its QEMU and leaves its disks alone (`late-poll.py completed`).
