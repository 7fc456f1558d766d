# CL1. A completed move hid the one under way

**Showed.** A caller that had not polled after its move's end polled a later move of that domain, and saw it completed while the guest was in precopy.

**Found by** a tester of the clients.

**Cause.** The session's own ended job came before the open one.

**Fix.** That of [PX9](bug-px9-old-abort-ends-new-move.md).

**Test.** `an_end_that_was_never_polled_does_not_answer_for_a_guest_that_runs_here`.
