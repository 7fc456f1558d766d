# The checks from outside between 4f8810de and 66ae006c

Someone who wrote none of the fixes tested each as it came, on a machine with a load of 40 to 110. Most runs are [the files soak](files-soak.md#tenants-events) with other draws. The scripts of the others were not kept.

## Found

| at | what happened | since |
| --- | --- | --- |
| 8091aa28 | After a snapshot on the destination and `virsh destroy` on the source, both after Finish, the move never ended. | That draw completes at e0bcf506. SO8 lists what is left. |
| 8091aa28 | An external snapshot on the destination, between Finish and the resume, was accepted and then lost with the copy that was given back. | [Fixed](bug-so8-snapshot-before-the-resume.md), unless the guest goes back for another cause (SO8). |
| 8091aa28 | A graceful restart under QEMU's stream broke the domain's checkpoints. | Open, as SS11. |
| c7d8fead | A patched host died under its guests, and was removed within 90 s. The rollout patched the rest, and exited with 0. | Fixed, and checked again at 66ae006c. |
| c7d8fead | A guest was restarted on its destination in postcopy, while that agent died. The source kept its renamed keys. | Documented. |
| 4dfcdbad | A destination lost power in postcopy, and renamed the guest's newest variables and TPM state. Defined and started there as 4f8810de's manual says, the guest got blank ones. | Nothing refuses that start. The old files stay, and the manual now says to rename them back first. |
| 4dfcdbad | After such a power cut and `vm resolve --resume`, the destination kept its renamed keys, even once the guest had moved there. | They stay until an operator removes them. |

## Held

| at | check | result |
| --- | --- | --- |
| 8091aa28 | 24 moves, with a libvirtd, an agent or a QEMU frozen or the link cut for 3 to 70 s, some with a second fault | Every guest ran once, with every write. |
| add16ae9 | 80 moves to and from a host of 4f8810de | Every write was kept. Two lost a pending reboot, which neither program then carried. |
| 5292cb67 | 90 moves, nearly all with a reboot, panic, reset, power-off or restart | Each had its effect. |
| c7d8fead | 47 moves with an event and then the death of an agent or a libvirtd; 40 with power cuts and killed QEMUs | No write was lost, and no second copy ran. Six left a state file. |
| The destination's machine, just before e37810bb | 35 moves with events at Finish and Resume | Each had its effect. |
| 4dfcdbad, 66ae006c | Seven kinds of idle NBD disk, whose clones differ in one byte; by both carriers, with one host vouching, and with either of 4f8810de | No clone passed, and each dry run agreed with its move. A small clone with the very same contents does pass, by design. |
| 4dfcdbad, 66ae006c | 35 manners of calling the proxy | None was left to libvirt but the offline ones, and no refusal left a job. |
| c7d8fead, 66ae006c | A patched host that reboots with no leader, in the last turn, cordoned or drained, or stays dark | Each failed the host, and the rollout did not exit with 0. A restart of its agent or a cut of 25 s did not. |

## Not checked

RBD and iSCSI, watchdogs, a `<varstore>`, a soft-reboot, huge pages and the store's export. The freezes and the mixed releases were not repeated after the destination's machine. The outsider's profiles, and the domains' and the proxy's soaks, were not run.
