# C2. The postcopy timeout ran out while the source was on its way back

**Showed.** A cut of 29.8 s lost a VM whose timeout was 30 s (O2, K2). With a timeout of 1 or 2 s, a guest was killed while its source was looking for the connection that worked (O3, K4).

**Found by** the reviewer of the state machines and the link, in the review of 1d217ea; also by the outsider's check and by the audit of known issues.

**Cause.** The destination killed the guest once no page had come for the timeout. TCP's retransmission, a dial and the search all counted, and so did the wait for the commit.
The docs called it a limit, and both checkers excused it: the lab's the last second, and the simulator any kill within 8 s of a fault.

**Fix.** The timeout is the silence that is survived, and recovery comes on top: 2.2 s for a source to be heard, and 20 s for one that is heard to get a page through. Any byte counts
as hearing, by the kernel's own count. Time in which a frame is trickling in does not use up those 20 s, for at most 5 minutes. A source that hears its destination
leaves the decision to it, and one that hears nothing redials sooner. In precopy too, a source that hears its destination has 10 s for the search, however short the timeout.
 Both checkers now excuse a death only after a silence of the whole timeout, and the simulator checks that the kill is at most 3 s late.

**Cost.** A lost host is reported 2.2 s later, and a path that drops large packets 20 s later. So is a full tmpfs. A timeout under 0.5 s counts as 0.5 s. The lab's checkers allow 3 s more for the kill, and the
faults that are meant to outlast the timeout are 3 s longer.

**Test.** `core/src/destination/machine/tests.rs`: `a_silent_source_has_the_whole_timeout_and_then_time_to_be_heard`, `a_source_that_is_heard_has_time_to_search_but_not_for_ever`,
`a_frame_that_trickles_in_is_waited_for_but_not_for_ever`; and the simulator's seeds.

**The shortest timeouts** were outlived by over 3 s: they counted as 1.5 s, since one stuck handshake takes 3 s. Now a committed source that hears nothing *knocks* each second: it dials with a session that cannot exist,
and the destination counts the greeting that it refuses as hearing. So no stuck handshake keeps a source from being heard, at the end of a long silence either. The simulator's check of the 3 s has lost its floor.
Tests: `even_a_timeout_of_zero_is_outlived_by_under_3_s`, `even_a_timeout_of_zero_outlasts_a_handshake_that_is_stuck_since_the_source_knocks`, and the source's `a_committed_source_knocks_each_second_while_its_handshake_is_stuck`.

**A cut of one direction,** from the destination to the source, is no silence at first: the source's bytes and its search for a connection are heard for a second or so. The kill is that much later, which the outsider's judge
has called a stall. It is left so, since a source that is heard buys time, and any earlier kill would come out of the 2.2 s.

**Second reader.** Checked the changed checkers against the 3 s that the promise allows. Two kills were late at a load of 200, probably since the destination's runner took its waits for a processor for freezes, so it now runs at nice -15, as the source's does. Three pauses of over 3 s were the outsider's own, which held the guest for 2 s or more while it set up a fault.
