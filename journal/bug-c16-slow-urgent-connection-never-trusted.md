# C16. A slow urgent connection stayed on probation, and was never used

**Showed.** Once in a million simulated runs (seed 830989998), a guest was killed while four urgent connections could carry its pages, at 1.6 s a page. All others dropped large packets.

**Cause.** Those were replacements, and each batch of theirs was acknowledged only after it had timed out, which ended no probation. So every retransmission went to the control connection of the moment, a new one each second.

**Fix.** Any acknowledgement ends an urgent connection's probation. A stream's must still be on time, since it closes the stream that it replaces.

**Cost.** None.

**Test.** `core/src/source/pool/tests.rs`: `a_new_urgent_connection_that_has_delivered_late_outranks_the_control_connection`.
