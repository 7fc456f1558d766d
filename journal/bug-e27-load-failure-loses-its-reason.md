# E27. A failed load could lose its reason

**Showed.** `known_issue_e20_…` failed once in `make test`. The move had failed and the guest had stayed, as expected, but the reason was "could not publish pages: No such process", and not QEMU's word on which device it had refused.

**Found by** `make test`.

**Cause.** A QEMU that refuses its device state exits. It counts as alive until the load has asked libvirt why, but a thread that published a page meanwhile met its exit, and the first failure is the one reported.

**Fix.** Publishing or revealing pages to a process that has gone now says that it has exited. During a load that is left to the load, which reports its own error, or the exit if it had succeeded.

**Cost.** None.

**Test.** `e27_…` in `memory/tests/process/dying.rs` and in `engine/src/destination/load.rs`. Two of them force the race in an engine, with a load that fails and with one that succeeds.
By hand, with a thread added that published a page every 20 ms and the load's answer held back for 0.7 s, E20's test failed 4 runs of 4 without the wait for the load, and none of 4 with it. That test is unchanged.

**Second reader.** Only read. It found no wrong commit or page. Any failure to read the process's mappings was taken for its exit; now only their absence is.

**Second reader, running it.** No test failed if the engine did not consult the load, so those two were added. Each of the fix's four parts now has a test that fails without it. The test in `dying.rs` passed 60 times, four at once.
`e27_only_absent_mappings_…` in `memory/src/procfs.rs` shows that another failure to read the mappings is not taken for an exit.

**A second way to lose it.** `a_domain_moves_to_a_newer_qemu_if_virsh_can_move_it` failed once under load, with "libvirt says: migration successfully aborted" in place of the device's name.
QEMU 11 gives its reason only to libvirt, which asks for it only once it has handled QEMU's event, and our cancelled Finish had come first. That order is our reading of libvirt, and was not traced.
After QEMU's own refusal, Finish is now not cancelled, so it waits for that event and fails with the reason. No test forces this race.
