# libvirt in the lab

All times are from a very busy machine, with a load of 40 to 60 on its 32 cores.

## The problem

[Moving domains](libvirt.md) has to be tested against a real libvirtd on each of several hosts, by `make test`, on a machine that must stay as it was.

## The hosts

Each host lays [an unpacked Debian 13](newer-qemu.md#running-a-qemu-that-is-not-installed) over `/usr`, and has an empty `/etc`, `/var` and `/run` of its own. So libvirt and the agent
use their default paths, a reboot is a new mount namespace, and a patch is another suite under it. Hosts are up in under a second, and a domain's checks run 8 s later.

- **Cgroups** are the one thing that outlives the lab's namespaces. Each is locked with `flock` while in use, and whoever ends a sandbox removes those that are not.
  We first named them after a process id, but a sandbox inside a sandbox sees other ids, and would have removed another lab's.
- **The console** is logged by QEMU itself, not by virtlogd. Two hosts' daemons could append out of order, and a line out of order counts as a second copy.
- **Links** have 0.4 Gbit/s. At 2, only one of the first six moves had postcopy. At 0.4, 35 of 50 had.
  But there libvirt's own precopy took 40 s and a throttle of 90%, so a run with a domain for the fallback has 10.

## Judging from outside

A second QMP monitor would show each `STOP` and `RESUME` even while libvirtd is dead. But it needs `<qemu:commandline>`, which decant refuses, and the domain would no longer be an untouched one.
So a second copy is caught by what it does: it repeats a line on the shared console, breaks the TCP connection, or is left over afterwards. One that ran for less than a line, about 0.3 s, and did no I/O would be missed.

A guest gives its verdict on its memory only at its end. So it retires after 20 moves, and before any move in which `virsh destroy` might take the evidence with it.

## What the faults found

| fault | what went wrong |
| --- | --- |
| The source's libvirtd killed 1 or 2 ms into the pause | Its successor had another reason for the pause, so the guest was never resumed, while the status said that it had stayed. |
| The source's libvirtd killed 6 ms after the destination resumed | Its successor cleaned up as after a crash, and gave the shared disk to root. The guest ran on, but could not have been resumed again. |

Both came in the first 30 moves. The second shows in no guest: only the comparison of each arrival with the domain as `virsh` started it found it.

## I/O threads

In move 201 of 300, a move failed in its pause, the source resumed, and the guest's disk never answered again. That disk had an I/O thread, and QEMU's first `cont` had been refused a lock.
We blamed the refused `cont`, and were wrong. With a bare QEMU, no decant, and the same emulated guest:

| over and over | without an I/O thread | with one |
| --- | --- | --- |
| Drain, `stop`, save the devices, a refused `cont`, `cont` | Fine, 400 and 430 times | Hung within 10 times, and within 50 |
| Only `stop` and `cont` | Not run | Hung within 10 times, under 10.0.13 and 11.1.4 |
| Only the drain | Not run | Fine, 1,450 times |

Every request had been completed, so the guest has missed an interrupt. This is QEMU's fault, and `virsh suspend` would meet it too. It happens [under KVM too](bug-k20-io-thread-hangs.md).
So the engine no longer takes a domain with `<iothreads>`, and the lab's kind keeps only its io_uring.

## vhost-net

libvirt gives vhost-net to every domain under KVM, so refusing it would send a real cloud's every domain to the fallback. This machine's kernel lacks it, and its KVM cannot run Linux.
We expected to need an emulated domain with a forced `vhost=on`, which is not what libvirt would start. But QEMU emulates AMD's virtualisation well enough for Debian's `kvm_amd`,
so the [nested machine](../docs/lab.md#on-debians-kernel) runs two libvirt hosts and a real KVM domain. Two moves take four minutes, so this is in `make libvirt-soak`.
It has passed in only two runs of five. Twice the domain was gone soon after the agents had started, before any move, and once the run was ended after five minutes. The cause is not known.
So the engine refuses vhost-net again, at that price, until the cause is found: a domain that vanishes is what the refusals are there to prevent.

A likely cause turned up afterwards. A domain without vhost-net vanished as it booted, and its log had an assertion of QEMU's in `msix_table_mmio_write`. Bare QEMU, emulating two vCPUs with no agent
near it, did the same in 1 boot of 137. The lab now boots a domain once more if its log ends in an assertion before its guest has begun. The logs of the runs with vhost-net were not kept, so the refusal stays.
