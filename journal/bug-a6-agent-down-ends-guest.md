# A6. Under the proxy, a source's agent that stayed down ended the guest

**Showed.** Both hosts lived, and the source had every missing page. The destination killed the guest after the postcopy timeout.

**Found by** a reader of the admitted limits; the tester of the connectors showed it.

**Cause.** Only a controller listened for the source's machine. With none, the destination counted every silence.

**Fix.** The destination's agent probes that machine as a controller does, at an address that the move's record keeps. While it answers and its agent does not, the count stands still.
It is not reset, and an agent that answers excuses nothing: that one counts too, and must not fail its call while the destination could still save the guest.

**Cost.** A source that has rebooted, and whose agent never starts, leaves the guest waiting, as under a controller.

**Test.** `the_time_in_which_a_source_lacks_only_its_agent_is_not_counted`; `checks/findings/proxy/agent-down-in-postcopy.py`.
