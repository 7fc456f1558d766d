# E24. A move whose certificate is revoked in its handover cannot reconnect

**Showed.** It was a documented exception. Such a move keeps its connections, though a revoked certificate's should end within a second. If they break while the guest lacks pages, the VM is lost,
unless the fresh certificate is in place within the postcopy timeout.

**Cause.** The open connections are spared, since closing them would kill the guest. A new one is refused by TLS, before it can name its move.

**Test.** `known_issue_e24_…` in `engine/tests/engine/known_issues.rs` shows the refusal after the commit. The loss that follows is known from the code, and was not run.

**Still open.** No fix was tried. The two aims conflict: to save the guest, a host must let a revoked peer in.
