# C11. One connection that failed in the pause failed the move

**Showed.** With the control connection cut at the pause, the guest stood still for 1 s and stayed, though 17 others worked (K24). The simulator excused it.

**Cause.** A ping timed out after 1 s, and so did the pause. The device state was sent once, and not kept.

**Fix.** In the pause's first second the control connection's ping times out like a batch, from 0.3 s, plus the state's time to go. The state is kept until a later ping is answered, and goes again
if another connection takes over. The guest waits for that until it has been paused for 1.5 s, but not at all if no connection is left. The simulator has lost its excuse.

**Cost.** A paused guest whose connections pass only small packets resumes after 1.5 s in place of 1. A state of over 7 MB leaves no time to notice a silent cut, and the guest then stays as before.

**Test.** `core/src/source/machine/tests.rs`: `the_device_state_goes_again_when_the_control_connection_fails_in_the_pause`.
