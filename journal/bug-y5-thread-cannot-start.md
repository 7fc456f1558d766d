# Y5. A thread that cannot start aborts the agent

**Showed.** From the code, and then with `clone` refused by a seccomp filter. A host's real limit on tasks was not tried. An abort fails every precopy of the host, and its postcopies wait for the next agent.

**Cause.** `engine/src/thread.rs` panics if a thread does not start, and any panic aborts an agent.

**Test.** `known_issue_y5_…` in `engine/tests/engine/known_issues.rs`, for a move's first thread.

**Still open.** No fix was tried. Before the commit only that move should fail. After it, the engine has to wait and try again, since failing loses the guest.
