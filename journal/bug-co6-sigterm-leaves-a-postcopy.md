# CO6. One SIGTERM ended an agent while a guest fetched from it

**Found by** the tester of the core. A cut had outlasted the postcopy timeout, and pages flowed again from the held copy. The agent exited in 0.3 s, and the reboot lost the VM.

**Cause.** A stopping agent waited only for moves that were not over, and a held copy's is.

**Fix.** The source's machine says whether its held copy is needed: until the move ends, the copy is resolved, or the controller has said that the destination is gone. The agent waits for that, and logs why.
At first it waited only once it heard the destination again, so a `SIGTERM` during the cut still lost the VM. No length of silence shows that no guest waits.

**Cost.** An agent with a held copy whose destination is dead does not stop until that copy is resolved, a second `SIGTERM` comes, or systemd's 30 minutes have passed.

**Test.** `a_held_copy_is_needed_through_a_cut_and_until_the_last_page` in `engine/tests/engine/held.rs`; `outsider/sigterm-leaves-a-postcopy.py`, also with `cut during`.
