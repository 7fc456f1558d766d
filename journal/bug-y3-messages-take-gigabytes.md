# Y3. A peer's messages took gigabytes

**Showed.** A source kept 64 MiB on each of 16 streams. One `Finals` took 2.3 GiB of a source. Threads held 512 MiB after their move had failed.

**Found by** the reviewer of the wire, in the review of 1d217ea.

**Cause.** `MoveControl` lifted a connection's limit for good, and buffers never shrank. Lists were decoded whatever their length. A session's first message was timed byte by byte.

**Fix.** A destination reads one message of over 1 MiB at a time for each move, and frees it afterwards. Only the control connection can take that turn from another, which is then closed.
Of such messages it decodes only the device state. A source takes no more than the guest's bitmap needs, and that only after the first step. That step, and the telling of an outcome, each have one deadline.

**Cost.** An `Allocate` of over 1 MiB from an older source is ignored, so that guest is allocated on demand.

**Test.** `engine/tests/engine/hostile.rs`. The random peers of `babble.rs`, and `engine/src/link/tests/extremes.rs`, found nothing, and now run with the rest.

**Second reader.** Each of the fix's six parts was taken out by itself. Three had no test that failed: the two deadlines (`y3_…` in `engine/src/source/tests.rs`), and the message that is not decoded (`a_large_message_that_is_no_device_state_…`). Now each has.
A device state is held twice while it is decoded: four of 64 MiB in a row took 128 MiB, and left nothing. When 32 connections kept taking the turn from each other the peak was 278 MiB, since one that is closed frees its message only when its thread next runs.

**A tester** checked the change to `device_states_take_twice_…`. Its sizes and its limit are as they were, and it now measures once all has been read, so it is stricter. A run is repeated only if it was late and within that limit.
It passed 30 times of 30, and failed with a destination that hung up, kept each state (385 MiB), or held it a third time (193 MiB).
