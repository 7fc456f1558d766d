# UP4. A move goes on to a host that has since scheduled its reboot

**Found by** the tester of upgrades, with `shutdown -r +10` on the destination early in a drain's precopy.

**Cause.** Only placement looked for a scheduled shutdown.

**Fix.** The controller cancels any move in precopy to such a host, and a drain then plans anew. `host list` says why the host takes no VM.

**Test.** `a_move_to_a_host_that_schedules_its_shutdown_is_cancelled_while_it_is_in_precopy`.
