# K25. Each restart of the destination's agent began the postcopy timeout afresh

**Showed.** From the code: an agent that crashes in a loop never ends a guest whose source is gone.

**Cause.** The time waited was kept only in the agent's memory.

**Fix.** A restarted agent that has not heard the source keeps the seconds in the record, and the next adds its own to them. Hearing anything clears them. Each agent
still gives the source 2.2 s to be heard, and the first restart still begins afresh, since a wrong kill cannot be undone.

**Cost.** The record has a new optional key, `unheard_s`.

**Test.** `core/src/destination/machine/tests.rs`: `an_agent_that_restarts_in_a_loop_ends_a_guest_whose_source_it_never_hears`.

**Still open.** An agent that never lives for 2.2 s ends nothing. It counts as down. And the first restart begins afresh: the agent cannot tell a source that is gone from one that came back meanwhile, and is cut off anew. Both have a test named `known_issue_k25_...`.

**Second reader.** Found a wrong kill: the 2.2 s ran while the new agent was still recovering its other VMs, with its port not yet open. No timeout runs until then now. The engine's `k25_a_new_agent_goes_on_from_the_time_for_which_the_last_never_heard_the_source` shows that, and that the record is saved and read.
