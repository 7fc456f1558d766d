# The devices of big VMs

**Problem.** The largest guests have an IOMMU, virtio-mem or vhost-user devices, and the engine refused each. So the guests that gain most by it went by QEMU's stream.
A study had moved each kind once, with vetting off, no faults, and an idle or quick backend. [The guide](../docs/big-vms.md) says what users get.

## With page tables

An IOMMU, `<discard/>` and user networking write RAM only through QEMU's own mapping, so their marks in the list came off.

- **`<discard/>`** was refused since [W2](bug-w2-discarded-ram-sent-as-zeros.md), whose real fix, the check of the file's size after each read, had made that needless. `w2-discard.sh` now runs its scenario.
- **User networking** needs the operator's word, since it gives a guest the host's loopback and every network of the host.
- **virtio-mem.** QEMU's own migration makes the device refuse the guest's requests. The engine's does not, and need not: an unplug is a balloon's punch to the source, and to the destination.
  The lab swings the device between 128 and 384 MiB every 0.7 s through each move. Its block's name begins with the device's path, which the layout now strips.
- **Preallocated virtio-mem** stays with the stream. QEMU touches all plugged memory as it loads the device, which is in the pause: the study saw 27,752 fetches and 10 s.
  Finishing in precopy would end the fetches, but not the walk, and the engine would then fill the unplugged part too. libvirt preallocates any virtio-mem on huge pages.

## vhost-user

QEMU's own dirty log has the backends' writes. That was not enough.

### Late requests

QEMU stops a queue by `GET_VRING_BASE`, and frees the backend's log right after. The protocol's text has the backend finish its requests first. qemu-storage-daemon answers at once
(QEMU 10.0, and its development branch), and so may a virtiofsd with a pool of threads. We found that by reading, since the study's daemon was too quick to show it.
With the daemon limited to 50 requests a second, the first move left the guest waiting for ever for a read.

| option | why not, or why |
| --- | --- |
| Fail the move if a request is in flight | A busy disk would never move. QEMU's stream had this at first, and failed about every second move of the lab's disk (VU3). |
| Stop the vCPUs first, and let the queues drain | QEMU has no command for that. A hook in the log's library would need two more of its internals, and pointers that a device's reset makes stale. |
| Keep the backend's log open, and read it after the requests have ended | It must be opened before a tenant's suspend, which can come at any time, and is replaced whenever a device restarts. |
| **Wait, and follow the late requests' descriptors** | Needs nothing before the pause. QEMU has noted both indexes as it stopped the queue, and the paused guest cannot change a descriptor. |

The walk knows only split rings at physical addresses, so `packed='on'` and `iommu='on'` stay with the stream, unchecked. No backend that we know to answer early offers either.
A late request has no way to interrupt the guest, so the agents signal QEMU's eventfds after the resume, as [for an I/O thread](bug-k20-io-thread-hangs.md).

QEMU's stream has sent its last page by then. So the source follows the same descriptors, and puts those bytes before the handover's state. The destination writes them into its QEMU before the commit, as it does the flash, so they are right whoever resumes the guest.
To dirty those pages in QEMU's log would be simpler, but libvirt lets QEMU go on from its pause with no hook between. A virtiofsd's late request still fails the move: the stream has saved that daemon's own state, which the request may change.

### Backends that die or hang

- **Dead at the pause.** QEMU then guesses the queue's state from the used ring, and a card is saved with its link down, which nothing raises again. So the source checks the connection before and after the pause, and the destination before the resume.
- **Restarted in precopy.** It needs nothing: QEMU gives the new process the log, and a request that the old one had begun is made again.
- **Hung.** QEMU waits for a backend under its big lock, as the log starts, at the pause, and as the log stops. So the agent first watches each queue's indexes in RAM.
  That alone would only have moved the freeze to the end of the failed move, so the log now stays on until the queues move. A backend that hangs with nothing to do shows no sign: that is [VU1](bug-vu1-idle-backend-hangs.md).
- **No port on the destination.** QEMU waits for the switch before it opens its monitor, and libvirt waits for QEMU for ever. Prepare timed out after 90 s, and the QEMU stayed.
  The agent now ends a QEMU whose socket nobody has dialled for 10 s.
- **virtiofsd's state** goes in the device state, by QEMU's own means. Its writes may be in the host's page cache, so the source syncs the directory before and in the pause. No test has two NFS clients.

### Precopy

A backend maps the RAM's files, where a missing page reads as stale data. Only one of four backends offers postcopy by default, so these domains have none.
The rule is one question to the VMM, and the engine then runs the move as with `--postcopy never`. The default limit of 50 ms was chosen with postcopy in mind, so it becomes QEMU's 300 ms, and 1 ms a GiB for the last scan.

The library that [holds a device back](bug-v1-dimm-unplugged-in-postcopy.md) until the last page is now on every such move's path, so it looks again after 1 ms, and no longer after 50.
[A24](bug-a24-device-holds-up-qemu.md) is as before: it takes a domain that had no backend when its move began.

## Testing it

The guest reads into a ring of 16 MiB by direct I/O, and checks each slot half a lap later, so only the device writes those pages. Debian's kernel zeroes each page that it allocates, which would hide a backend's write to a packet's buffer, so that is off.
For the comparison the guest is suspended after the first round, and arrives paused; the lab keeps the source's files open.

With two disks behind virtio's IOMMU, the guest's kernel took a page fault seconds after its boot, always on a pointer whose low half was 0x1001. A bare QEMU 10.0 did that in 4 of 20 boots, with neither libvirt nor decant.
We did not find the cause. With one such disk it was 0 of 14, and with two behind Intel's 0 of 12, so that kind has one.

Intel's kind later hung once in about 14 runs. On the source, in precopy, QEMU failed to translate an address of the guest's file-system disk, said "virtio: zero sized buffers are not allowed", and marked the device broken.
Of 20 bare QEMUs with the same devices and no move, one said those words within 140 s, and its disk stopped too. It logged no failed translation, so we only infer that the two are one bug, and that it is the emulator's.
With `ioeventfd=off` it was 0 of 10, which is too few to tell. The ring's disk never failed in those 30. Both kinds now translate only that disk, whose pages only the device writes. So no test moves a file system's disk behind an IOMMU.

| planted bug | kind | what the lab saw |
| --- | --- | --- |
| Page tables in place of QEMU's log | virtiofs, by libvirt's daemon and by the operator's | 963 and 2,551 of 131,072 pages differ |
| | vhost-user disk | The disk stands still after the first move |
| | vhost-user card | The guest locks up after the first move |
| Late requests' pages are not sent | vhost-user disk | 18 pages differ. At first none did: the busy guest left its disk idle for most of the time, so each request of the compared move now takes 1 s. |

`libvirt faults` made 16 moves of each backend under 61 kills, cuts and `virsh` commands in all, and broke no promise. Its first run found that an emulated guest never converged by the throttle:
each read of QEMU's log waits for every vCPU, there were two for each chunk, and so the pages sent a second fell with the guest's speed, from 16,000 to 950. The log of such a guest is now read once for each sync, and a round that took 0.8 s takes 0.2.

Open vSwitch with `userspace-tso-enable` takes a connection that ends before the guest has started for a guest that refuses TSO, and withdraws that from the port. Every failed move does this, by any carrier. The lab's card does without TSO.
