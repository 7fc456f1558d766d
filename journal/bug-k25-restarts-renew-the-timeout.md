# K25. Each restart of the destination's agent began the postcopy timeout afresh

**Showed.** From the code: an agent that crashes in a loop never ends a guest whose source is gone.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** The time waited was kept only in the agent's memory.

**Fix.** The record has the silence so far, and when that was noted. An agent whose port is open within 2 s of that goes on with it. At first the lives of restarted agents also added up over longer gaps, which [lost a VM](bug-c21-silences-add-up.md).
Hearing anything clears it, and time with no agent never counts. Each agent still gives the source 2.2 s to be heard, unless agents that died younger have together waited 20 s past the timeout.

**Cost.** The record has a new optional key, `silence`. It is saved five times a second during a silence.

**Test.** `core/src/destination/machine/tests.rs`: `an_agent_that_restarts_in_a_loop_ends_a_guest_whose_source_it_never_hears`, `agents_that_each_live_too_briefly_to_be_sure_end_a_guest_in_the_end`,
`an_agent_that_is_back_at_once_goes_on_with_the_silence_but_not_with_its_own_absence`; the engine's `k25_` tests. The simulator now keeps this record too.

**Left open then, and since fixed: see [silence pauses a postcopy](silence-pauses-a-postcopy.md).** After an absence of over 2 s, the timeout begins afresh, so agents that keep dying and restart slowly never end the guest: two `known_issue_k25_…`. No safe fix is possible. Take a source that is gone, and one that was cut off for less than the timeout, came back
while no agent ran, and is then cut off for less than the timeout again. Both agents see exactly the same in either case, so a kill that is on time in the first loses a VM in the second.

**Second reader.** Found a wrong kill: the 2.2 s ran while the new agent was still recovering its other VMs, with its port not yet open. No timeout runs until then now. The engine's `k25_no_timeout_runs_until_the_new_agents_port_is_open` shows that.

**Second reader of the carried silence.** Hearing the source cleared the record only at the next tick, so an agent that died in between left the old silence to the next, which killed the guest for it (seed 970290138).
The end of a silence is now saved before a greeting or a ping is answered, or a page placed: the engine's `k25_the_end_of_a_silence_is_saved_before_the_source_is_answered`, and that seed.
The loop's test expects its kills 5 s sooner than it did, since the first agent's silence now counts. They still come after the whole timeout.

**Second reader of that.** Its test fails with any one of the mend's six parts taken out. But the end was not saved while `state_dir` was full, and the next agent went on with the old silence.
With a timeout of 20 s, it killed a guest after a cut of 7 s (`libvirt/k25-full-state-dir.sh`). A save that fails now lengthens the step file by a byte, which needs no room, and no agent believes the silence of such a record:
`k25_a_silence_whose_end_could_not_be_saved_…`. Earlier releases read only the first byte. The cost is that a restart begins the timeout afresh while `state_dir` is full.
By reading: a silence that is first saved just as it ends can outlive that by a tick. It is then under a second long.

**Second reader, of the second byte.** The script passed five times, after one failure of its set-up that was not traced. By reading, c4d8218, 1d217ea and 068580b take only the first byte, and the step is written before any save can lengthen its file.
