# M19. A new controller did not resolve a held copy by the stored outcome

**Showed.** The source's agent was down from the commit on. The destination gave the outcome and was rebooted, and the controller restarted. The source's copy then stayed `held`.
After `stayed`, that was the VM's only copy. After `lost`, `vm resolve --resume` ran a copy that was older than its disks.

**Found by** a tester of the core.

**Cause.** The repair went only by the destination's own view of the move, which a reboot takes away.

**Fix.** With no such view it goes by the stored outcome, unless that rests on one host's word. After `completed` or `lost` the copy is discarded.
After `stayed` it is resumed, but only if an operator could do that too: no other host has a copy, or may have one unseen.

**Cost.** None.

**Test.** `m19_a_new_controller_resolves_a_held_copy_by_the_stored_outcome`; `host/held-after-outcome.sh`.

**A tester** of the fix kept the destination silent under the new controller: after `stayed` the copy was held until that answered, and after `lost` it was discarded. On a source that was removed and added again, it is discarded if a new VM has its name, and resumed if that was destroyed too; its lock kept any other boot from its disk meanwhile.
