# R7-TC2. A host on an old disk autostarted a guest that had left it

**Showed.** A host was rolled back to a snapshot from before a move. libvirt's autostart ran the guest there too, and both copies were listed as `TWO COPIES`. libvirt alone does the same.

**Found by** an outside record of moves under faults.

**Cause.** The hook let a domain start before the agent had asked anyone, and the host's ledger is as old as its disk. [What a drain then did](bug-stale-twin-replaces-the-real-copy.md) was another bug.

**Fix.** Once a controller has watched a host, the hook refuses each autostart of a boot, and notes it. The controller says whether the guest has last run on another host, by the hosts' reports and its registry, so it waits for no silent host. The agent then starts the guest, or enters the departure that its ledger lacks.

| option | verdict |
| --- | --- |
| Tell an old disk on the host itself | Nothing can. A snapshot looks like a power cut, and a backup like a clean shutdown. A count in the firmware is rolled back with a virtual host. |
| A note on the shared storage | A guest with only local disks has none, and that is the guest which no lock protects. |
| Let the hook wait for the agent | libvirtd takes no call until its autostarts have ended, and the agent starts after libvirtd. |
| Start anyway after a timeout | It leaves the second copy to any boot without a controller. Promise 6 comes before promise 3. |
| **Refuse, and let the agent start it** | Taken. |

libvirt does not tell a hook why a domain starts. But it makes its autostarts in a thread called `daemon-init`, in 9.0, 11.3 and 12.8, and takes no call while that runs.

**Cost.** After a boot, autostart needs the agent and a leading controller, and `host confirm` after an old store. So a controller that runs in such a guest needs a `virsh start` after a power cut of the whole site. With a controller up, a start comes at the agent's first report.

**Test.** `libvirt/old-disk-autostarts.sh`, under all three libvirts, and `a_boots_autostart_is_made_only_on_the_host_where_its_guest_has_last_run`.

**Left.** Only autostart is held: `virsh start` and `libvirt-guests` are not, until the controller has spoken, and never for a domain with no autostart. And the registry forgets a guest that its owner has shut down, so its old copy starts then.
