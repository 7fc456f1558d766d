# Placing domains by their networks

**Problem.** The planner knew only memory. With a bridge on 2 hosts of 22, a rollout of 4 VMs made 462 failed moves for 6 good ones, and its dry run passed.

| option | why not, or why |
| --- | --- |
| Remember refusals for longer | Still one failed move for each VM and host, and a dry run learns nothing. |
| Ask each destination, as a dry run does | A round trip for each pair, in every plan. |
| Needs in the report, beside `memory_stats` | A VM that has just arrived has none until the next scan, and the simulator would have to move them. |
| **Needs in the domain's settings, and what a host has in its report** | Chosen. The needs travel with the VM, and the planner rules a host out before it tries. |

It is a rule and no preference, so that a VM with nowhere to go is blocked with the reason. That is wrong for a host whose libvirt hook makes bridges on demand, so a host with such a hook reports nothing, and is tried as before. So is an agent of 39a7c91.

A running domain's XML names both a network of libvirt's and the bridge behind it. Only the network is asked for, since each host maps it to a bridge of its own.

**Not done.** CPU features, machine types, storage and free disk, which fit the same two places.
