# H6. An orderly stop of the agent killed a VM in postcopy

**Showed.** `SIGTERM` ended the source's agent with 8 s of postcopy to go, and the destination killed the guest 30 s later.

**Found by** the reviewer of the host's side, in the review of 1d217ea.

**Cause.** The agent handled no signal.

**Fix.** On `SIGTERM` it refuses new moves, fails those that are not committed, waits for the rest, and gives their copies 10 s to settle (`agent/src/commands/stop.rs`). They fail and are not cancelled, so that a drain repeats them soon.
It does not wait for a held copy, or a guest that cannot resume. For libvirt's own precopy, see [H18](bug-h18-stop-in-libvirts-precopy.md). A second `SIGTERM` ends it at once.

**Cost.** A stop takes a quarter of a second, and as long as the committed moves do. The unit allows 30 minutes.

**Test.** `life::a_stopping_agent_ends_a_precopy_and_finishes_a_postcopy`, in the agent. `h6-stop-in-move.sh` first showed it.

**Second reader.** Read the stop for each phase of both hosts, and reran the reproduction. Nothing found.
