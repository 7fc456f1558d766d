# X13. A late poll saw a lost guest as completed, or a failed move as running for ever

**Showed.** `late-poll.py`: Nova's poll came 3 s after a failure in postcopy, and got libvirt's own view of the domain.

**Found by** the reviewer of the proxy, in the review of 1d217ea.

**Cause.** The proxy waited 1 s for a last poll, and then forgot the job.

**Fix.** A job that has ended stays in its caller's session until that has polled it, or orders the domain's next move. It no longer keeps the domain busy, and the wait is gone.
Only a Confirm of success ends a lost guest's QEMU and leaves its disks alone, so libvirt notes a completed job. It forgets that once it has been read, and the agent now reads it.

**Cost.** One more call to libvirtd after a lost guest. For that moment `domjobinfo --completed` still says `Completed`, and libvirt's events still say `migrated`.

**Test.** `x13_a_late_poll_still_sees_how_the_move_failed`; `late-poll.py completed`.

**Second reader.** `virsh domjobinfo --completed` still called a lost guest's move completed. That is mended as above, and it now shows no job.

**Since [PX9](bug-px9-old-abort-ends-new-move.md)** a kept end answers only for a guest that has left, is lost or is held.
