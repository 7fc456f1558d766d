# GD1. A data file in a later header gives a guest a file of its destination

**Found by** the tester of the guards' fixes.

**Showed.** A domain moved between hosts that trust no source, and was stopped. The source rewrote its shared qcow2 image with a `data_file` on the destination, which QEMU's user owned. At the next start the guest had that file's bytes.
It showed with qcow2 UEFI variables under libvirt 11.3, in 3 runs of 3, and with a disk under libvirt 9.0, in 2 of 2. AppArmor and SELinux were not tried.

**Cause.** `check_chains` judges only the disks as libvirt describes them. libvirt 9.0 reports no `<dataStore>`, and 11.3 none for flash. QEMU follows the header by itself.

**Open, with no attempt and no test.** A destination could refuse shared qcow2 flash from a source that it does not trust, and shared qcow2 disks under such a libvirt. A hook that read the header would race with QEMU.
