# HA3. The wake-up by reset ended a guest with `<on_reboot>destroy</on_reboot>`

**Showed.** The guest fell asleep in QEMU's stream, and the move failed. It was said to stay on its source, and was shut off there.

**Found by** the tester of the handover.

**Cause.** [The source wakes such a guest by a reset](bug-ev1-asleep-in-the-stream.md), and libvirt had told this QEMU to shut down at one.

**Fix.** The source lifts that action for its own reset, and puts it back before the guest runs.
That seemed to fail at first: the test's guest left no waking vector, so its firmware rebooted. The test now gives it one, as an operating system does.

**Test.** `checks/findings/libvirt/wake-destroys.sh`. The guest must reach its vector, and a later reset must still end it.
