# A patch night changes QEMU too

## The problem

A VM with a disk moved only under QEMU 10.0, since [the wait for disk reads](direct-io.md) rests on behaviour that QEMU does not promise.
So the first night that upgraded QEMU would have been decant's last. And testing another version must not mean installing it: one machine has one QEMU.

## Running a QEMU that is not installed

| option | |
| --- | --- |
| Install from backports | On Debian 12, libvirt's backport upgrades systemd. And a move from old to new needs both at once. |
| Unpack it, and point its loader and library path there with `patchelf` | Built, and it ran. But Debian's QEMU is not relocatable, so it took this machine's firmware, and a ROM's size is part of what a move must get right. |
| A container from `debootstrap` | Not built. The lab's own tools would be missing in it. |
| **Unpack it with all its libraries, and lay that over `/usr` in a mount namespace** (chosen) | 260 MB and half a minute a suite. Every path is the ordinary one, so decant's sandbox and libvirt need no setting. |

## The wait for disks

We expected trouble from 11.1, and found none. With the wait, no page was wrong in 250 copies on either version. Without it:

| pages wrong, in the first copy that had any | threads, direct | Linux AIO | FUSE, `writeback` |
| --- | --- | --- | --- |
| 10.0.13 | 256 | 1,216 | 478 |
| 11.1.4 | 81 | 920 | 1,088 |

The list of tested versions stays. A version that is not on it gets no disk, since the failure would be silent.

## Debian 13's QEMU cannot hand a virtio guest to its backport

The first move from 10.0.13 to 11.1.4 was by `virsh migrate`, to check the lab, and it failed: `VQ 0 vring.num 1024 exceeds allocated max 256`.
QEMU's stable branch fixed CVE-2026-50626 by making every virtqueue 1,024 long, whatever the device asks for, and the guest uses what it is offered.
11.1 fixed it by checking the length, also when it loads a guest. `x-query-virtio-queue-status` gives 256 for a disk under 10.0.2 and 11.1.4, and 1,024 under 10.0.13.

Nothing can be done from outside: the rings in the guest's memory really are that long. A disk can be told to have 1,024 entries. A network card's transmit queue on a tap cannot,
nor can a balloon's. So such a move fails as the state loads, before the commit, with QEMU's words, and the guest runs on. A guest that booted under 10.0.2 moves.

## The benchmark's postcopy

The lab started QEMU's postcopy at its second sync of the dirty bitmap, as the end of the first pass. 11.1 has its second sync sooner, so it went to postcopy early,
and sent each page only once (1.07 GB for 1 GiB, against 1.36 GB under 10.0). The lab now also asks how many pages have gone.
