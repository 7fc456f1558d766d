# The engine under QEMU 7.2 to 11

**Problem.** The engine took QEMU 10.0 and 11.1 alone. A host that awaits its patch runs Debian 12's 7.2, Ubuntu's 8.2 or RHEL's 9.1, and its domains run whatever QEMU they started under.

## What decides

| option | verdict |
| --- | --- |
| A longer list of versions | Distributions backport and leave out, and each minor release would need a release of decant. |
| **`query-commands`, against what the domain needs** | Chosen. |
| A probe of the wait for disk reads | It would have to slow a disk in the customer's QEMU, or start a second QEMU, which after an upgrade is another program. Not built. |

So that wait keeps one bound, on the major version, and only for domains with disks. In all 13 releases from 7.2 to 11.2, `transaction` drains every node, `blockdev-snapshot` flushes before it looks for its overlay,
and the `file` driver has `x-check-cache-dropped`, which is [the resume blocker](resume-blocker.md).

## Addresses before 8.0

`x-query-ramblock` has none there.

| option | verdict |
| --- | --- |
| `gpa2hva` | Finds only what the guest has mapped, and so neither ACPI tables nor option ROMs. |
| Mappings of the right size in `/proc/PID/maps` | Two ROMs, or two NUMA cells, have one size. |
| **The `RAMBlock` in the heap, by its name and three numbers** | Chosen. Those releases are closed, so the struct cannot change. |

A guest could put a forged struct into the heap. The real one is there too, and two that disagree refuse the engine. The pause asks only for sizes, and so never searches.

## Giving the disks up twice

Before 10.0, QEMU asserts that a node is active when it makes it inactive. Its own migration is protected by the state `postmigrate`; `xen-save-devices-state` leaves only `paused`.

- A second save of decant's follows a resume, which activates every node or fails. A paused domain's disks are activated when its move begins.
- Someone else's migration or save could come between the removal of the blocker and a resume that fails, as on a lock. So the node that forbids those now goes after the resume. The model of the steps checks that order.

## What the first runs found

The soak under 7.2 (240 s, 95 completed moves, 43 faults) found no wrong page and no second copy. It met [a known issue](bug-l41-root-owns-the-disk-after-prepare.md) of libvirt 9.0 once.
Two checks of the lab were wrong for that release. Its own `virsh migrate` gives the lab's disks to root, and newer ones write out q35's watchdog.
