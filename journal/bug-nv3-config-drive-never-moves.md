# NV3. A server with a config drive, on local disks, could not move

**Showed.** Each attempt was refused: "`disk.config` has other contents here than on the source".

**Found by** the tester of the clients and connectors, under a real Nova.

**Cause.** That Nova makes a blank file on the destination, and leaves read-only disks out of the copy. So the refusal does keep the guest from a blank drive.
A mirror cannot fill the file, since the waiting QEMU opens it only to read.

**Fix.** In a call that copies disks, the source answers that difference by asking again, with the file's contents. The destination writes them only to a blank file of that size which no domain names, syncs it, and compares as before (`disks/config_drive.rs`).
They are left out of the audit trail, since a config drive may hold keys.

**Limit.** The file must fit in one request: 1,400 KiB. A larger one is refused as before.

**Test.** `proxy/config-drive.py`, by each way, and `only_a_blank_file_of_the_same_size_is_filled`. It has not run under a real Nova.
