# A host is its kernel

**Problem.** A host's boot ID was drawn at random and kept in two files, so losing both passed for a reboot ([H17](bug-h17-lost-boot-id.md)). A VMM was the agent's only if its RAM file bore the agent's name,
so a renamed host with new directories passed for empty ([H15](bug-h15-both-directories-gone.md)). Both rules were there because the lab's hosts share a kernel.

**The boot ID** is now the kernel's. The lab and the scripts mount a file over `/proc/sys/kernel/random/boot_id` from a host's first reboot on.
They leave the first boot's alone, since loop devices are told apart by that ID, and tests use them as shared LUNs.

Reporting the kernel's ID at once after an upgrade was rejected: a patch step that upgrades the agent would pass for its own reboot. So the ID that 0.1.0 drew lasts until the host reboots.
If both of that release's records are destroyed within that one boot, nothing is left to tell from a reboot. The uptime could, but only against the controller's clock.

**VMMs.** A PID namespace for each lab host would have allowed one rule for all, and meant rewriting six harnesses. Instead an agent that has the first process's network namespace, and a real address, is a real host:
every VMM of decant's is its own. Any other goes by its place alone, and never by its name. The search for unlisted guests now makes the same test every five seconds.

**Stuck processes.** Reading a map takes the mmap lock. It is read on another thread, with a deadline of 2 s, and a VMM that misses that counts as a guest.
