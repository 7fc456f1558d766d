# H11. A reader of a disk kept its writer paused after a move

**Showed.** A clone was booted from a running VM's disk. That VM's next move committed, and neither host could lock the disk again.

**Found by** the reviewer of the host's side, in the review of 1d217ea.

**Cause.** The agent takes a reader's locks without looking for a writer, since any reader can forge one. The writer keeps its permission only until it gives it up.

**Fix.** Before the pause, each file on which QEMU holds a write lock is tested, through QEMU's own open file, for another's lock that forbids it. The move then fails with the guest running. The reader's boot logs a warning.

That left a reader that starts after the test. So the source first *claims* each such file, by an exclusive lock on a byte that QEMU ignores, through the same open file. A reader that boots takes its locks and then looks for a claim,
so at least one of the two finds the other. Only a file that is open for writing can take that lock, so no reader can forge it.

**Cost.** A child process before the pause. A claim lasts as long as its QEMU, so a `held` copy must be resolved before another VM boots on its disk. Such a boot is refused after 2 s.

**Test.** `a_reader_that_forbids_writes_is_found_before_the_pause`, `h11_a_reader_that_starts_in_the_pause_…`, and `host/h11-reader-freezes-writer.sh` in `checks/findings`.

A reader that no agent of this release boots knows nothing of claims: that is [K26](bug-k26-disk-locked-in-the-handover.md).

**Second reader.** Before the claim was added, the tests were read and rerun under load, and pass. The claim was read later: its bytes are clear of those by which a destination proves its disks. K26 has what was found.

**A hunt for flaky tests** saw `h11_a_reader_that_starts_in_the_pause_…` fail once in six runs of its program, at a load of 150. By reading, a reader that had waited in vain still took its locks,
and its helper kept them until it had exited, just as the writer resumed. Such a reader is now refused before it takes any. No test forces that race.

**A tester** of the fix ran `h11-reader-freezes-writer.sh` and both cases of `claim-keepers.sh` once, and they pass. The race was only read: a reader that finds the claim only after it has locked still keeps its locks for that moment.
