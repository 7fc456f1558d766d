# Y4. A guest with many regions aborted its source

**Showed.** A greeting that listed 64 regions with long names was over 16 KiB, and the agent ended at each attempt.

**Found by** the reviewer of the wire, in the review of 1d217ea.

**Cause.** A frame that was too long was an assertion.

**Fix.** The survey of domains leaves such a guest to libvirt, and the engine refuses it. Any frame that is too long fails its connection.

**Cost.** None.

**Test.** `a_guest_with_many_regions_…` in `engine/tests/engine/hostile.rs`, and `y4_regions_that_no_greeting_…` in `memory/tests/traps/regions.rs`.

**Second reader.** Both tests fail without the fix, but the first passed with either half alone. Now each half has its own: `a_guest_moves_with_as_many_regions_…` in `hostile.rs`, which also moves a guest with the longest list that is allowed, and `y4_…` in `engine/src/net/tests.rs`.
