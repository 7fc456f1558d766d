# GD1. A data file in a later header gives a guest a file of its destination

**Found by** the tester of the guards' fixes.

**Showed.** A domain moved between hosts that trust no source, and was stopped. The source rewrote its shared qcow2 image with a `data_file` on the destination, which QEMU's user owned. At the next start the guest had that file's bytes.
It showed with qcow2 UEFI variables under libvirt 11.3, in 3 runs of 3, and with a disk under libvirt 9.0, in 2 of 2. AppArmor and SELinux were not tried.

**Cause.** `check_chains` judges only the disks as libvirt describes them. libvirt 9.0 reports no `<dataStore>`, and 11.3 none for flash. QEMU follows the header by itself.

**It is wider than that.** libvirt reads a disk's header before the hook runs, and QEMU reads it again. A header that changes in between gave the guest the file under libvirt 11.3 too.

**Open.** libvirt can tell QEMU that an image has no backing file, but we know of no option that says so of a data file. None of these was built:

| option | why not |
| --- | --- |
| Have the hook read each header itself | It would cover flash and libvirt 9.0, and leave the race. |
| Refuse shared qcow2 flash, and shared qcow2 disks under an old libvirt | It leaves the race as well. |
| Refuse every shared qcow2 image from a source that is not trusted | That ends it, and most fleets' moves with it. |

**Test.** `libvirt/data-file-at-next-start.sh`, which is expected to fail. A site's hook changes the header at that very moment.
