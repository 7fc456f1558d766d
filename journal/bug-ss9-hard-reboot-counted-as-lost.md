# SS9: a tenant's hard reboot counted as a lost VM

**Problem.** `virsh destroy` and `start` in a rollout's precopy paused the rollout for a lost VM, 3 times of 6. In the other runs the move had failed on the dying QEMU first. Once, a guest's own power-off did the same.

**Cause.** The agent knew only a power-off from a crash. And it read libvirt's events as soon as QEMU had gone, while libvirt ends QEMU first and queues the event afterwards. More calls to flush the queue, our first idea, would only have narrowed that.

**Choice.** The agent waits for the event that says why QEMU ended, for at most 5 s. `destroyed` is treated like a power-off: before the commit the VM stays with its source, and in postcopy the move completes, so that the definition and its autostart are where the tenant starts the domain.
The controller counts as before, and is unchanged. Asking there whether the VM runs again would have hidden a crash that a cloud or `on_crash` had restarted.

**A second cause.** With that in place the rollout still paused in 4 runs of 5, each of up to eight restarts. The engine finds QEMU's memory gone some milliseconds before the process is, and the agent did not wait for the event of a process that was alive.
It now waits once the process has no memory. In that same moment a real crash could pass for "could not protect pages", with the VM said to have stayed; that is now an exit.

A killed or crashed QEMU still counts. So does a `virsh destroy` of the source's copy after the commit, which takes pages from a running guest, and one whose event was lost with the agent or libvirtd.

**Test.** `checks/findings/events/hard-reboot.sh`. It stops the agent while QEMU ends, which orders the first race, and `linger` holds the process's end back for the second.
