# XA2. A backend's qcow2 over NBD, or its VDI file, loses the guest's writes in a move

**Showed.** Each host's qemu-storage-daemon served one shared image. After the move the guest read zeros where it had flushed data.

**Found by** an outside test of the fixes of arrivals and backends.

**Cause.** The check of a backend looked only at its local files, and only for four formats that were known to be unsafe. The destination's daemon kept the image's old tables.

| option | why not, or why |
| --- | --- |
| List more formats | No first sector shows an image behind NBD, a fixed VHD, or what another program keeps in memory. |
| Read the daemon's command line | Its monitor can add any image later. |
| Refuse a daemon that has a monitor | Most that a manager starts have one. |
| **Ask the monitor, and read the command line only if there is none** | Either then names every driver. |

**Fix.** `carrier/backends/storage_daemon.rs` passes only qemu-storage-daemon, and only if each node that it can write has one of seven drivers that keep no state. An NBD server on the backend's own host is the same bug one step further, and is refused. The first fix knew that only by a socket or a loopback address, and an outside test lost writes with each host's name.
The lists of formats and modules are gone, so a guest that writes a qcow2 header to its raw disk no longer blocks a drain. The check of the page cache stays.

**Cost.** A disk of SPDK's, or of any other program, no longer moves. Nor does one whose daemon's only monitor is kept by its manager, which takes 4 s to find.

**Not covered.** What lies below a file or a device, such as a FUSE export of each host's own, or two other machines' servers of one image, is still what `vouched_servers` vouches for. The destination's daemon is judged once, at the admission.

**Test.** `backends/tables-in-the-backend.sh` with `nbd`, `vdi`, `monitor` and `own`, and its controls, which must move. `backends/cache.sh qcow2` served the bytes of a qcow2 file as a raw disk, which is sound, and now uses that driver.
