# H15. With both directories emptied or changed, a host with running VMs passed for empty

**Showed.** Under a running VM, `state_dir` and `memory_dir` were both emptied, or the configuration named two others, and the agent restarted. It started empty.
The VM was `failed`, the host was `drained`, and a second copy could be booted (`host/h15-records-gone.sh`, `host/h15-both-directories.sh`).

**Found by** a tester of operations and a tester of the core, each on their own.

**Cause.** Recovery looked only for the VMMs of RAM files that were still in `memory_dir`. The search for other guests left out every process that mapped any agent's RAM file.

**Fix.** Each listed RAM file names its agent in an extended attribute: the host's name, its network namespace, and its address if that is on loopback. A starting agent reads that through `/proc/PID/map_files`, which reaches
a file that is deleted or elsewhere. It refuses to start if such a file is its own and in neither directory. A file with no mark counts if it was deleted from this agent's tmpfs.
Several agents share a kernel in every test, so another's VMM must never count, even while that agent is down. That rules out asking who holds `memory.lock`.

**Cost.** At each start the agent reads the map of each process that leads a session and holds a userfaultfd or a RAM file, as a VMM does, after the stream port has opened. A refusal takes 5 s, in case the process has just been killed.

**Test.** `life::h15_…`. The two that expect a refusal fail without the fix.

**Left open then, and since fixed: see [a host is its kernel](host-identity.md).** The VM is missed if both directories are changed at the first start after an upgrade, or if the host's `name`, network namespace or loopback address changes with them. Nothing then tells it from the VM of another agent that is down:
`known_issue_h15_…`. Change the directories of an empty host only.

**A tester** of the fix killed agents 468 times amid boots, moves and removals, in half of the runs with upgrades and rollbacks, and none refused to start. But the fix let a stranger hold up the start: a session leader that waits for hung storage
with its mmap lock held blocks the read of its map, and the agent serves no API until that storage is back (`host/h15-stuck-bystander.sh`, 3 of 3 runs, and not before the fix). That script holds up every agent that can see its process, so run it alone.

**Its fix.** A map is read only if the process holds a userfaultfd or a RAM file, which `/proc/PID/fd` shows without that lock. That also covers the older search for one RAM file's VMM, which read every map on a host with a domain.
A VMM that has closed both is missed. The test is `h15_the_map_…`, which fails without the fix. The script is in no list, so that it runs beside nothing.
The search for other guests reads only the map and command line of a process that runs a guest. One of those that is stuck still holds up the start, as before: `known_issue_h15_a_guest_that_holds_…`.

**A network namespace's number is reused,** and a QEMU does not keep its host's alive. So an orphan could keep a later host of that name from starting. No test can meet that, by reading: hosts with network namespaces of their own
live in a PID namespace that ends with their test, and a faked reboot kills the host's QEMUs.

**A tester** of the fix emptied and changed both directories under a running QEMU, and the agent still refused to start.
