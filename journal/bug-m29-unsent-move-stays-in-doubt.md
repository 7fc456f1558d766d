# M29. A move that never began stayed `in-doubt` if its VM moved again first

**Showed.** Once, after a controller had died between storing an order and sending it. That run was not traced; a test of the controller's state shows one way to it.

**Found by** a tester of the state machines.

**Cause.** The next controller calls such a move unsent when both hosts are idle, neither lists it, and the source's copy is as it was. If a host was busy until the VM's next move began, the copy never was so again.

**Fix.** It is enough that the copy was as it was when this controller ordered that next move. Both hosts must still be idle, with their records, and not list the first.

**Cost.** None. That is not stored, so the move stays `in-doubt` if this controller dies too before both hosts are idle.

**Test.** `m29_…` in `fleet/src/state/status_tests.rs`.

**A tester** of the fix found no false `stayed` by reading it, nor in 120 s of `fleet/soak-status.sh` with seed 7, which need not have reached the new case.
