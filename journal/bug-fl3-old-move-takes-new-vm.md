# FL3. At a takeover an old move carries off a later VM of that name

**Found by** the tester of the fleet. A VM moved from a host with a fast clock, and was destroyed. Its name was booted there again with the clock right. A leader that heard neither host listed it on the old destination.

**Cause.** The fix of HI10 replays each stored `completed` on the registry, by name, source and epoch. That fix is kept, since HI10 takes no wrong clock.

**Fix.** Nothing is replayed. The entry is saved before the outcome, which is marked `is_registered`. An outcome with no mark, as f0f1ece6 stores it, only adds its destination to the hosts that may have the VM.
So an epoch from another clock can make an answer vaguer, and never false.

**Test.** `an_old_move_does_not_carry_off_a_later_vm_…`, `a_vm_may_be_on_either_host_of_a_move_that_was_stored_with_no_change_to_the_registry`, and `history/old-move-takes-new-vm.py`.
