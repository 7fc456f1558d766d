# ST1. A copy to the network was skipped

**Found by** the tester of storage.

**Showed.** The proxy's caller asked for a copy to a blank export of a vouched server. The call succeeded, nothing was copied, and the guest ran on the blank disk.

**Cause.** The plan dropped each copy whose place was on the network, and took the disk for a shared one. `vouched_servers` then excused its other name.

**Fix.** Such a copy is part of the plan, goes by QEMU's stream, and [needs a blank place](network-copies.md). A disk that is not copied keeps its name on any server, and a definition that names the old image does not go along.

**Test.** `checks/findings/libvirt/network-copies.sh`, and `the_proxys_caller_has_a_disk_copied_only_to_a_blank_lun_or_rbd_image`.
