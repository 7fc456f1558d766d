# CO6. One SIGTERM ended an agent while a guest fetched from it

**Found by** the tester of the core. A cut had outlasted the postcopy timeout, and pages flowed again from the held copy. The agent exited in 0.3 s, and the reboot lost the VM.

**Cause.** A stopping agent waited only for moves that were not over, and a held copy's is.

**Fix.** The source's machine says whether its held copy is needed: from when it hears its destination again, until the move ends or the postcopy timeout passes anew. The agent waits for that.

**Test.** `a_held_copy_is_needed_from_its_destinations_return_until_the_last_page` in `engine/tests/engine/held.rs`; `outsider/sigterm-leaves-a-postcopy.py`.
