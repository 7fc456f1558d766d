# R7-SK2, R7-SK5. A disk with `copy_on_read` moved wrongly after a resize or a pivot

**Found by** [the seeds' soak](seeds-soak.md).

## After a resize (SK2)

**How it showed.** After `virsh blockresize` had grown the disk, the engine failed each move of a qcow2 image with "one of its disks has been resized". A raw one arrived with its old size, and so did a qcow2 one by QEMU's stream. After a shrink, QEMU's stream ended the guest's QEMU.

**Cause.** libvirt resizes the image's node. Before QEMU 10.2 the filter above that keeps its length, so the guest hears of nothing. decant offered the filter's size, and a mirror starts on the filter.

**Fix.** The offer, a seeding and a recording take the size from below the filters. Under libvirt's job, a move then repeats the resize on the top node, with the size that the image has. That changes no data, and tells the guest.

| option | why not |
| --- | --- |
| Refuse | Only a restart of the guest would end that, and a drain would wait for it. |
| Repeat the resize in a copy ahead too | That holds no job, so it could undo a tenant's next resize. It reads the image instead, and lists the filter's bitmap only as far as that goes. |

**Test.** `disks/changed-under-a-filter.sh`: grown and shrunk, raw and qcow2, with a copy ahead, and by both carriers.

## After a pivot (SK5)

**How it showed.** After `virsh blockcopy --pivot` under libvirt 9.0, each move was refused for "a file open that its XML does not name", with advice that did not apply.

**Cause.** That libvirt has the copy replace the filter, and not the image. The filter stays open on the old image, and libvirt starts its later jobs there. So a second block copy copies the old image, and the XML then names a file that the guest has never written to. With no move at all, the guest's next start then loses its writes.

**Fix.** The move and its dry run are refused with that cause, and with the file that the guest writes to. A shared disk still moves while its XML is right.
To move a local one, decant would have to delete nodes that libvirt believes in, and QEMU's stream would copy the old image.

**Test.** `disks/pivot-under-a-filter.sh`. The soak demands that refusal, and then restarts the guest. Its two block copies in a row had lost the guest's disk by themselves.
