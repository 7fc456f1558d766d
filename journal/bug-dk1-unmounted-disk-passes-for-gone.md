# DK1. A guest could start on a stale disk that was mounted late

**Found by** reading, and then shown by the fixer of a domain's files.

**Showed.** A source lost power in postcopy, and its agent was back before the file system with the guest's disk. Once that was mounted, `virsh start` ran the guest on the disk that it had left.

**Cause.** The agent took a file that it could not find for one that was gone, and lowered the start blocker.

**Fix.** Such a file counts as one that cannot be renamed, so the definition that names it is set aside (`disks/left_behind.rs`).

**Test.** `libvirt/lost-with-local-disk.sh power-cut unmounted`.
