# The shared storage protects itself

**Problem.** Since [L4](bug-l4-source-gets-any-file.md), a host takes no domain unless its storage is mounted `nosymfollow,nodev`. So a new fleet, or an upgraded one, moved nothing until someone had edited every host's `/etc/fstab`.

L4 gave two reasons to leave that to the operator: the flags would break other users of links, and would not outlast a reboot.

| option | why not |
| --- | --- |
| `enroll` edits `/etc/fstab`. | It misses upgrades, mount units, automounts and libvirt's pools. Configuration management would undo it. |
| The agent remounts. | libvirt starts domains before the agent runs. A remount can hang on the storage, which the agent must never do. |
| Do without the flags. | L4 has the tries. libvirt opens these files by name at every start and stop. |

**Choice.** `decant-storage.service` remounts before libvirtd starts, and whenever the mounts change. The agent's check is unchanged, so a unit that fails costs moves and no safety.

- The first time, it looks for a link or a device, and does nothing if there is one. After that it does not look: a peer could plant a link to keep the flags off at the next boot.
- It binds no plain directory of a local file system. That may be an empty mount point, and with a mount of its own it would pass for the storage, which then would never be mounted.

**Test.** `libvirt/ordinary-hosts.sh mount`, and `make try-package TRY=libvirt`, whose storage has neither flag.
