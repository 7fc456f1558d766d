# N10. A command could mean the wrong migration, or the wrong host

**Showed.** With two domains called `web`, `migration cancel web` cancelled whichever move began last. With one host's clock ahead, and after a restart of the controller, `migration watch web` exited with 0 for an earlier move.
And a request to move a VM with the key `to`, for `destination`, started a move to a host of the controller's choice.

**Found by** a tester of the clients.

**Cause.** The command took the last move of that name in a list that is sorted by the sources' clocks. The request passed over keys that it did not know.

**Fix.** A name that two VMs have is refused, and `NAME@HOST` is taken. A move under way comes first, and then one whose epoch the VM has not passed. The requests to boot and to move a VM refuse unknown keys.

**Cost.** One more request to the controller. A client that sends stray keys there gets an error.

**Test.** `n10_…` in `decant/src/commands/migration.rs`; `clients/namesake-cancel.sh` and `clients/latest-by-the-clock.sh`.

**A tester** of the fix booted and moved VMs with the commands of c4d8218 and 1d217ea, which were not refused, and found one wrong choice that is new. Once its hosts have rebooted and the controller has restarted, the completed move of a destroyed namesake can have a higher epoch than a later move, and `watch` exits with 0 for it (`clients/namesake-of-old.sh`).
That is mended: a move's epoch is now compared only with its VM's, and no longer with other moves' (`n10_a_destroyed_namesakes_move_…`).

**A tester** of the fix, the second one, got the latest move after a cancel, a restart of the guest and its destruction. But with a wrong clock and a restarted controller, a VM that is no longer listed has no epoch to compare with, and `watch` exits with 0 for the move before a cancelled one (`clients/latest-of-a-stopped-vm.sh`), as it did before.

For a VM that is gone, the command now asks for an id if the clocks and the epochs disagree (`n10_the_moves_of_a_vm_that_is_gone_…`).

**A second reader** of that ran the four scripts of N10 three times each, and found nothing.
