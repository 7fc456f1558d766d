# MX2. A waiting command exited with 2 after it had moved VMs

**Showed.** `rollout start` did so when the store was put back to before any rollout, and `host drain` when its host was removed.

**Found by** the tester of mixed releases.

**Cause.** The watch's "not found" was passed on as bad input.

**Fix.** Every waiting command then exits with 1, and says that the end of its work is not known.

**Test.** `a_waiting_command_whose_work_is_forgotten_…` in `decant/tests/cli/waiting.rs`.
