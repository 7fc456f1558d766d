# FL3. At a takeover an old move carries off a later VM of that name

**Found by** the tester of the fleet. A VM moved from a host with a fast clock, and was destroyed. Its name was booted there again with the clock right. A leader that heard neither host listed it on the old destination.

**Cause,** by reading. The fix of HI10 replays each stored `completed` on the registry, by name, source and epoch. That fix is kept, since HI10 takes no wrong clock.

**Still open.** `history/old-move-takes-new-vm.py` is expected to fail.
