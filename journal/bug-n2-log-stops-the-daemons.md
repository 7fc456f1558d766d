# N2. A log that could not be written aborted the daemons, and one that blocked hung them

**Showed.** With its log's disk full, the source's agent aborted at every start, and a guest in postcopy died. With its log's reader stopped, the destination's agent answered nobody.

**Found by** a newcomer who followed the documents, in the review of 1d217ea.

**Cause.** Each thread wrote its own lines, and the logging library reports a failed write with `eprintln!`, which panics.

**Fix.** One thread writes, from a queue of 4 MiB (`decant/src/logs/queue.rs`). Lines that do not fit, or cannot be written, are counted, and the count is logged once the log works.
A request still waits for its line in the audit trail, but not once a write has taken a second.

**Cost.** A daemon that is killed may lose its last few lines, but none of the audit trail.

**Test.** `mishaps::a_log_that_cannot_be_written_stops_no_daemon` and `a_log_that_blocks_stops_no_daemon`, in the command's tests. `n2-log-full.sh` and `n2-log-blocks.sh` first showed it.

## Commands with no record

That fix carried commands out unrecorded while the log was broken. To refuse them all would block the cancel, the resolve or the drain that saves a guest, just when its host's disk is failing. The store cannot keep an agent's trail, nor a refused request's.

**Fix.** A line of the trail that the log does not take goes to a spool, whose blocks are allocated at the start (`decant/src/logs/spool.rs`). An agent has a second on its tmpfs, for a disk that hangs.
Both are copied to the log before its next line. Only if no spool takes the line either is the command refused.

**Cost.** 2 MiB of disk, and a thread for each spool. After about 5,000 commands with a broken log, a daemon refuses further ones. A line whose write was stuck may be logged twice. The spool on tmpfs ends with a reboot.

**Test.** `mishaps::a_command_that_the_log_cannot_take_is_spooled_and_logged_later` and `no_command_is_carried_out_while_the_audit_trail_cannot_be_written`.
