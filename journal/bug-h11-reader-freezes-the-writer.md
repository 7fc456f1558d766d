# H11. A reader of a disk kept its writer paused after a move

**Showed.** A clone was booted from a running VM's disk. That VM's next move committed, and neither host could lock the disk again.

**Cause.** The agent takes a reader's locks without looking for a writer, since any reader can forge one. The writer keeps its permission only until it gives it up.

**Fix.** Before the pause, each file on which QEMU holds a write lock is tested, through QEMU's own open file, for another's lock that forbids it. The move then fails with the guest running. The reader's boot logs a warning.

**Cost.** A child process before the pause.

**Test.** `a_reader_that_forbids_writes_is_found_before_the_pause`, and `host/h11-reader-freezes-writer.sh` in `checks/findings`.

**Still open.** A reader that starts between that test and the destination's resume still keeps the writer paused until it ends (`known_issue_h11_…`). The fallback is tested only as it starts.

**Second reader.** The tests were read and rerun under load, and pass. No new attack was run.
