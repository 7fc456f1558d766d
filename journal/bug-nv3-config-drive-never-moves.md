# NV3. A server with a config drive, on local disks, cannot move

**Showed.** Each attempt was refused: "`disk.config` has other contents here than on the source".

**Found by** the tester of the clients and connectors, under a real Nova.

**Cause.** That Nova makes a blank file on the destination, and leaves read-only disks out of the copy. So the refusal does keep the guest from a blank drive.
A mirror cannot fill the file, since the waiting QEMU opens it only to read. The agents would have to copy it before Prepare.

**Still open.** No fix was tried. `proxy/config-drive.py` is expected to fail.
