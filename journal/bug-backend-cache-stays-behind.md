# R7-DR3. A guest read older data from a vhost-user disk after its move

**Found by** a review of the design. Each host had a qemu-storage-daemon with its defaults on one LUN. The guest's unflushed writes stayed in the source's page cache.

**Cause.** QEMU flushes its own disks at a handover, and drops the destination's cache. vhost-user has no message for either. The agent synced only the directory of a virtiofsd that libvirt had started, and the guide left the rest to the operator.

| option | why not, or why |
| --- | --- |
| Sync the backend's files in the pause, and drop the destination's pages | It misses a format's tables, which are in the backend's memory, and a destination of 0.4.0 drops nothing. |
| Read the daemon's command line | Its monitor can add any image later. |
| **Look at what the backend has open** | It holds for any program. |

**Fix.** `carrier/backends/servers.rs` finds the processes behind a socket in `/proc`, without connecting. Each file that a disk's backend has open to read and write must have `O_DIRECT`, or be on a listed file system whose cache all readers share, and must not begin as a known format does.
QEMU's drivers for RBD and Gluster are refused. Both hosts check, in the dry run too, and the engine's source again before the pause.
A virtiofsd has no direct mode, so each share is synced before and in the pause: now also that of a daemon which the operator runs, and the mounts below a share.

**Cost.** A disk whose backend uses the page cache blocks a drain until that backend is restarted. A raw disk whose guest writes a qcow2 header to its first sector is refused too.

**Not covered.** A cache in the backend's own memory, which no file shows. That became [XA2](bug-tables-in-the-backend.md), whose fix replaced the lists of formats and modules.

**Test.** `backends/cache.sh` and `backends/written-out.sh`.
