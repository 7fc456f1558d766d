# C13. A trusted connection with no room blocked every retransmission

**Showed.** Once in two million simulated runs, a guest was killed while three connections were idle.

**Found by** the reviewer of the state machines and the link, in the review of 1d217ea.

**Cause.** Answers to fetches were stuck in a former urgent connection. It had no batch and got no ping, so it never stalled. It outranked the control connection, and had no room.

**Fix.** Every connection that may hold such answers, a former urgent or control one, is pinged each second. It stalls like any other.

**Cost.** None.

**Test.** `core/src/source/pool/tests.rs`: `a_former_urgent_connection_that_has_gone_silent_is_not_waited_for_by_retransmissions`.

**Second reader.** Read the fix, and ran 20,000 seeds of the simulator. Nothing found.
With the fix taken out, its test fails.
