# C16. A slow urgent connection stayed on probation, and was never used

**Showed.** Once in a million simulated runs (seed 830989998), a guest was killed while four urgent connections could carry its pages, at 1.6 s a page. All others dropped large packets. Seed 950005973 lost one in the same way.

**Found by** the simulator.

**Cause.** Those were replacements, and each batch of theirs was acknowledged only after it had timed out, which ended no probation. So every retransmission went to the control connection of the moment, a new one each second.
That was on probation too, yet it kept all others from being tried.

**Fix.** Any acknowledgement ends an urgent connection's probation. A stream's must still be on time, since it closes the stream that it replaces.
And while no carrier has proved itself, those on probation get retransmissions too.

**Cost.** None.

**Test.** `core/src/source/pool/tests.rs`: `a_new_urgent_connection_that_has_delivered_late_outranks_the_control_connection`, `a_control_connection_on_probation_does_not_keep_retransmissions_from_other_new_connections`.

**Second reader.** Read both changes, and traced seed 970976482, in which a postcopy stopped sending. It was [C13](bug-c13-full-connection-blocks-retransmissions.md) on the current urgent connection: two late answers
were stuck in it, with no fetch left for the destination to time. It had no room and got no ping, yet outranked the control connection. It is now pinged each second while it is idle and no stream is trusted:
`an_urgent_connection_that_is_full_of_stuck_answers_is_not_waited_for_by_retransmissions`. `simulator/src/stories.rs` keeps all three seeds, and those of K23, K25 and C21, with the draw that they had before the simulator got a controller.
Three of the nine draw no fault at all, so they had lost their meaning before that. Hence the written story `a_postcopy_ends_on_slow_urgent_connections_alone`.

**Second reader, of the ping.** Without it, both its test and the seeds fail. 60,000 fresh simulated runs broke no promise.
