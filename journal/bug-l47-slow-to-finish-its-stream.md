# L47. A stream that had been sent whole failed its move

**Found by** `a_guest_that_is_resumed_by_hand_…_under_debian_testing`, which once failed with no more than "it never came".

**Tracing.** 250 runs on one core passed, 96 of them with each daemon stopped at random for 0.2 s. The guess had been an order that overtook the agent's scan, and it was wrong.
The test was then made to say how the move had ended, and to make 80 moves a run. One move of about 1,400 failed: "it is finish-migrate after its stream".

**Cause.** QEMU reports that its migration has completed, and only then leaves `finish-migrate` for `postmigrate`. On a busy core libvirt's Perform ends in between.
A QEMU after 10.0 gets its [blocker after the stream](bug-l38-blocker-freezes-a-failed-stream.md), and must then show that it has not run since. Only `postmigrate` counted. The guest stayed, unharmed.

**Fix.** After Perform the source waits until QEMU has left that state. To count both states would have mended this one check, but the source also goes by `postmigrate` to know that a QEMU before 10.0 has given up its disks.

**Test.** `libvirt/slow-to-finish-its-stream.sh`.
