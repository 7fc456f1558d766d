# X10. A guest that was paused to force its move through waited behind other moves

**Showed.** `paused-in-queue.py`: a guest of 32 MiB stayed paused for over 60 s, behind a move that did not converge.

**Found by** the reviewer of the proxy, in the review of 1d217ea.

**Cause.** The engine never learnt of the pause.

**Fix.** In the queue and in precopy it asks the VMM ten times a second, and a domain answers from libvirtd's status file, so a suspend at any socket counts. Such a move leaves the queue, and ranks above all whose guests run.
It keeps its own bandwidth limit, and switches over once nothing is left to send, whatever the downtime limit.

**Cost.** The moves that it passes wait for it.

**Test.** `x10_a_suspended_guest_goes_ahead_of_an_older_move_that_does_not_converge`.

**Second reader.** Ran `paused-in-queue.py` again, and suspended a resting move's guest beside two other moves. Each ended within 3 s.
