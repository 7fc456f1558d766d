# Network disks and block devices

## The problem

The engine took only files. Of 31 published domains, seven had an RBD image or a block device, and so did four of Nova's five.
QEMU's stream moved network disks with no proof at all: the XML's address was taken for one. But a name can resolve differently on each host, an address can be each host's own, and a caller of the proxy can name any other disk.

What a server calls a disk does not help. Two `tgt` servers give their first LUNs the same VPD page 83h, and NBD has no identifier.

## The proof

| option | verdict |
| --- | --- |
| The server's identifier and the size | Passes two different disks, as above. |
| A marker, as for files | No harmless place exists on a LUN or an export. RBD has image metadata, but the agent would need Ceph's tools and the guests' key, and libvirt does not give out a private secret. |
| Both QEMUs among an RBD image's watchers | Needs that key too, and serves only RBD. |
| Comparing blocks through both QEMUs | It must wait for the pause, and adds reads to it. A clone of an idle disk passes. [Added later](bug-f14-network-disk-of-the-same-name.md). |
| **The same name, asked of the same machine** | Chosen. It needs no key and no tool, and a dry run can make most of it. |

The source's side is not what its XML resolves to, but where its QEMU's sockets lead. They are read with `pidfd_getfd` and `getpeername`, since `/proc/net/tcp` walks the whole kernel's table and one look falls in the pause.
The machine behind an address is told by whether the address is the host's own, and by its MAC address.

A client of Ceph may be connected to any monitor, also to one that the XML lacks, so the monitors' connections prove nothing. It keeps a watch on the image's header, and so a connection to that OSD.

The size can be asked only after Finish, because libvirt keeps an arriving QEMU's monitor to itself. A wrong size thus costs a pause, and the guest resumes on its source.

That alone passes two routed networks with the same addresses, with a disk of one name and size in each.

A kernel's iSCSI session already counted only with its target and portal. A portal that was given by name now counts by its address, and the same test of the machine applies.

## A server that hangs

QEMU's pause waits for every request with its big lock held. For files, `/proc` shows a thread that waits. A network disk has no such thread.

| option | verdict |
| --- | --- |
| The virtqueues' counters | Kept. They miss SATA and IDE, and an idle guest whose last writes the pause has yet to flush. |
| A read through the monitor (`qemu-io aio_read`) | By QEMU's source it runs in the main loop beside an I/O thread, and a cache can answer it. Not built. |
| **A connection of the agent's own** | Chosen. NBD and Ceph greet it, and an iSCSI target closes it once the agent has closed its half. A stopped server does neither. |

`qemu-nbd --shared 2` looks hung to a third client. So the source first tries two connections at once, and if they do not both get a greeting, it leaves that server to the counters.

A vhost-user disk has the name `virtio-blk` too, and asking for its queue's status stops that queue. The device's QOM type is now asked first.

## Leases and shareable disks

libvirt gives up a domain's leases at any pause, and takes them at any resume. Both are calls that the move makes already, so a `<lease>` needs no step of its own.
It needs trust, since sanlock writes to whatever path it names. With trust the cookie stays whole, because it has the lease's version.

The sanlock daemon exits unless it may raise its limit of locked memory, which a container's root may not. In the nested machine it started, but on a crowded host one test's first move had not reached Finish after 15 minutes, and two others were stopped. The cause was not found.
So the tests use virtlockd, and what is said here of sanlock has not been seen.

**A QEMU's own leases (L50).** A libvirtd that dies half way, or is refused a second lease, leaves a paused QEMU holding its own, and virtlockd does not say who holds one. After any restart we got past a refusal by `cont`,
which also ran a guest whose lease a third host had. Asking the kernel whether this host's virtlockd is the holder would not do: it may hold the lease for another domain, or hold only the first of two.
The agent now gives up each refused lease in QEMU's name, which only the owner can, and libvirt takes them all anew (`domain/leases.rs`).

A `<shareable/>` disk was left to QEMU's stream because no lock guards it. No lock guards RBD or a LUN either, and the resume blocker serves all three alike.

## Other traps

- A device with `device='lun'` is read by `SG_IO`, which pins the guest's pages and is no `pread`. Such a domain gets QEMU's drain, as with Linux AIO.
- Writing `<backingStore/>` below an image whose header nobody has read would drop its backing file. So chains on the network or in a pool stay open, and need trust unless they are raw.
- Two `tgt` LUNs of one world-wide name are told apart by the kernel's sessions, also below multipath and LVM (`vmm/tests/qemu/luns.rs`).
- A `*` in `storage_servers` would let `10.0.0.*` admit `10.0.0.evil.example`, so that list has none.
