# One answer to "may this host reboot?"

**Problem.** The start lock, placement, `uncordon` and the start of shut-down domains each had a rule of their own. Testers killed guests in the gaps:
the lock came before Nova had finished ([PX1](bug-px1-start-lock-in-novas-task.md)), and went while a hook still ran ([OP3](bug-op3-lock-lifted.md)).

**Choice.** `state/reboots.rs` has two questions. `may_reboot` gives the cause for which a host is closed: a patch, a hook that was not seen to end, a failed patch, or an old store.
`can_lock` says that a refused start would harm no guest. `drained` needs the second, and the lock itself. Only a passed check or an operator's word ends the first.

An old store may lack the whole patch, so something else must know of it ([OP9](bug-op9-restore-opens-patching-host.md)). Only the first and the last of these were built.

| option | |
| --- | --- |
| Close the hosts that are empty | Wrong once a boot has started a domain. |
| Read the hooks' records | They are on one controller's machine, and a patch by hand has none. |
| Close every host, or each that has rebooted since the copy | Safe. But last month's copy would close a whole zone, and disable every compute service. |
| Let the start lock outlast a reboot | libvirt would then refuse the domains that have autostart, and never try them again. |
| The agent keeps a second file, on disk, from the drain until the host is opened | Chosen. An agent that has no record counts as drained, if it has only domains. |

**Cost.** A drain ends with one more synced write, and a host without libvirt's hook gets one more command. A host whose patch has failed refuses `virsh start` until it is uncordoned.
