# H28. An agent that came back with another `zero_pages` or `stream_port` could not finish a committed move

**Showed.** After `agent.toml` was edited, an agent died past the commit. The next never had a session with its peer again, so a guest that lacked pages would die at the postcopy timeout.

**Found by** a tester of the state machines, who read the handshake; a developer reproduced it.

**Cause.** Each handshake required the present `zero_pages` of both hosts to be the same. And the source goes on dialling the port that it was first given.

**Fix.** Once the handover has begun, a host offers both ways to send zero pages and requires neither: every release can receive both.
A destination records its port, and the next agent listens there too while a source has yet to hear an outcome.

**Cost.** A new optional key in the engine's record, `port`. The old port then stays open until the agent's next restart.
A change of the address in `listen` is not followed, and neither is a port that an earlier release took the move on.

**Test.** `h28_…` in `agent/tests/committed`.

**A tester** of the fix found a new move between hosts with different `zero_pages` still refused, whichever had `literal`. A postcopy ended with the same memory when either side came back with `literal`, also beside an agent of 1d217ea, and when the destination changed its port twice.

**`make test`** then found that a source which had been refused for its format was let in when it came to tell of that failure: `a_peer_with_another_zero_page_format_is_refused_before_any_page` failed in 66 runs of 150.
A source whose guest has stayed now offers only its own format, as before.

**A tester** of the fix for a source that has stayed only read it, and found nothing.
