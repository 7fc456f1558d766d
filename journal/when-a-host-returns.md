# When a patched host returns

**Problem.** Any new boot ID after the handover counted as the patch's reboot ([M15](bug-m15-reboot-just-before-the-hook.md)). A host that crashed in mid-patch, and whose hook carried on, got VMs just before the real reboot.
A new leader did not even wait for the hook's end, so a hook that checks its host could fail after the host had been opened. And a host had to come back empty, which one with an autostarted domain never does.

| option | why not, or why |
| --- | --- |
| Demand a reboot after the hook's end | Fails every hook that reboots its host and waits, and any whose end is heard late. |
| Have the agent reboot once more | Certain, but doubles the patch time of such hooks, and gives the agent a new power. |
| Wait for a while after every return | Costs each host that time. |
| **Wait only where it is in doubt, counted from the hook's end** | Chosen. A host that is heard in its old boot after the hook's end owes just one reboot, and returns at once. Any other must be up 90 s after that end, which a real reboot has mostly used up. |
| Ask the host | Done too, for `shutdown -r`, which logind records. A transient timer that runs `systemctl reboot` cannot be told from any other. |

90 s covers the runbook's timer of 5 s with systemd's default accuracy of a minute. A hook that leaves a longer, unannounced timer behind is outside what [the manual](../docs/rollouts.md#when-a-host-returns) allows.

**A hook whose controller has died.** Taking the reboot for its end was the same mistake. Waiting for the patch timeout is safe, but would fail every host that is out when a controller stays down.
So the hook's shell posts its own end to etcd, if nobody has taken it within 2 s. Only the loss of the machine is left ([M2](bug-m2-orphaned-hook.md)), and there the hook has died too.

**The second check of a handover** is now a stored step, `is_handover_unchecked`, at the cost of one more write. Nobody is told until the store has its end, so any leader may take an unchecked handover back.
It is a flag and no new stage, since a controller of 39a7c91 that shares the etcd must be able to read the record.

**A turn's deadline.** An empty host that is never found ready loses its turn after 10 minutes, like one whose move stands still.
Our first try kept one clock for both, and the random test's dry runs, whose ticks last hours, then never ended: a host was put back in the step that found it empty.
