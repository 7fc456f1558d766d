# Limits and cgroups that spare the guest

**The memory limit** killed a guest whose network file system hung while it wrote to another ([H1](bug-h1-memory-limit-kills-nfs-writer.md)). Bounding each mount's dirty pages, and then waking the flushers ten times a second,
each left a narrower case, and both changed the whole host. `memory.high` only stalled the writer for a minute before the same kill. So a VM that can dirty such pages has no memory limit, and 70 lines are gone.
The cost is that a leak in such a VMM is not bounded, which is libvirt's default too. Tasks and CPU still are.

**The guard** died with its agent under `systemctl kill`, and stood still with it under `systemctl freeze` ([C5](bug-c5-paused-while-the-agent-is-down.md)). It now moves to a cgroup beside the agent's.

| option | verdict |
| --- | --- |
| A transient unit, by D-Bus | Makes each move depend on systemd answering. |
| The guard moves itself | Free for the agent, but a small VM can be paused before that is done. |
| The agent moves it before the move begins | Chosen. If that write's RCU grace period ever shows in a drain, `CLONE_INTO_CGROUP` avoids it. |

Killing both processes, each by its ID, still leaves the guest paused until an agent starts. So does killing libvirtd alone in its own migration's pause.
