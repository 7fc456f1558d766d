# N2. A log that could not be written aborted the daemons, and one that blocked hung them

**Showed.** With its log's disk full, the source's agent aborted at every start, and a guest in postcopy died. With its log's reader stopped, the destination's agent answered nobody.

**Found by** a newcomer who followed the documents, in the review of 1d217ea.

**Cause.** Each thread wrote its own lines, and the logging library reports a failed write with `eprintln!`, which panics.

**Fix.** One thread writes, from a queue of 4 MiB (`decant/src/logs/queue.rs`). Lines that do not fit, or cannot be written, are counted, and the count is logged once the log works.
A request still waits for its line in the audit trail, but not once a write has taken a second. To refuse commands instead would keep a host with a full disk from being drained.

**Cost.** While the log is broken, commands are carried out with no record. A daemon that is killed may lose its last few lines, but none of the audit trail.

**Test.** `mishaps::a_log_that_cannot_be_written_stops_no_daemon` and `a_log_that_blocks_stops_no_daemon`, in the command's tests. `n2-log-full.sh` and `n2-log-blocks.sh` first showed it.

**Still open.** That cost breaks the promise that every command is recorded first (`known_issue_n2_…`). With nowhere to write, a daemon can only refuse the command or carry it out unrecorded.
Refusing would block the cancel, the resolve or the drain that saves a guest, just when its host's disk is failing. A second log would only move the fault.

**Second reader.** Read the queue, and ran `n2-log-full.sh` again, which held.

## What is left is stock libvirt's too

In `stock-faults.sh full-log`, libvirtd's log has its audit records, and is then made `/dev/full`. `virsh destroy` succeeds. A stuck log was not tried there.
