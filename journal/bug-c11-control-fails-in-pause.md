# C11. One connection that failed in the pause failed the move

**Showed.** With the control connection cut at the pause, the guest stood still for 1 s and stayed, though 17 others worked (K24). The simulator excused it.

**Cause.** A ping timed out after 1 s, and so did the pause. The device state was sent once, and not kept.

**Fix.** In the pause's first second the control connection's ping times out like a batch, from 0.3 s, unless TCP is still delivering the state. The state is kept until a later ping is answered, and goes again
if another connection takes over. The guest waits for that until it has been paused for 1.5 s, but not at all if no connection is left. The simulator has lost its excuse.

**Cost.** A paused guest whose connections pass only small packets resumes after 1.5 s in place of 1.

**Test.** `core/src/source/machine/tests.rs`: `the_device_state_goes_again_when_the_control_connection_fails_in_the_pause`.

**Still open.** If nearly all connections pass only small packets, the pause is too short to try the state on each, and the guest stays: `known_issue_c11_the_pause_is_too_short_to_find_the_one_connection_that_passes_the_state`.

**Second reader.** Found no way to a second copy, but a new fault: the state was given time at a fixed 10 MB/s, and on a link of 20 Mbit/s 2 of 4 moves of a real QEMU stayed. Going by what TCP delivers, 6 of 6 moved, and a state of over 7 MB fails over too: `a_device_state_that_is_getting_through_slowly_is_not_sent_again`, `a_large_device_state_goes_again_too`.
