# C16. A slow urgent connection stayed on probation, and was never used

**Showed.** Once in a million simulated runs (seed 830989998), a guest was killed while four urgent connections could carry its pages, at 1.6 s a page. All others dropped large packets. Seed 950005973 lost one in the same way.

**Cause.** Those were replacements, and each batch of theirs was acknowledged only after it had timed out, which ended no probation. So every retransmission went to the control connection of the moment, a new one each second.
That was on probation too, yet it kept all others from being tried.

**Fix.** Any acknowledgement ends an urgent connection's probation. A stream's must still be on time, since it closes the stream that it replaces.
And while no carrier has proved itself, those on probation get retransmissions too.

**Cost.** None.

**Test.** `core/src/source/pool/tests.rs`: `a_new_urgent_connection_that_has_delivered_late_outranks_the_control_connection`, `a_control_connection_on_probation_does_not_keep_retransmissions_from_other_new_connections`.

**Still open.** In one of the next million runs (seed 970976482) a postcopy with no timeout stopped sending after a failover in its pause, though its control connection passed pages. It has not been traced, and passes at 64dcabd.
