# F5. A lost VM could start on the disk that it had left

**Found by** the audit of what the documents admitted.

**Showed.** A VM with a local disk died in postcopy. `virsh start` on its source ran it without what it had written on the destination.

**Cause.** The source set its files aside only after a move that completed.

**Fix.** The record of those files is renamed, and synced, before the commit. Whenever the agent finds it so, and the domain has no QEMU, it sets the files aside (`disks/left_behind.rs`).
For a device or a link it sets the definition aside. It puts all back on the word that the guest never ran elsewhere.

| option | why not |
| --- | --- |
| Rename the files themselves before the commit | QEMU opens their paths again to resume, so a rename back that fails would cost a guest that could have stayed. |
| Refuse the start in libvirt's hook | A host need not have the hook. |
| Always remove the definition | A cloud writes it anew. |
| Make the definition a link into `/run` | It bars a start after a reboot, but not `virsh destroy` and `start`. |

That left the time until the agent looks: after a power cut, or a `virsh destroy` just after the commit. A tester also found that `libvirt-guests` starts a held copy's domain at a boot, whatever its disks (UP2).
So before its pause every source raises a *start blocker*, a directory in the place of the domain's managed save image.
libvirt can neither restore nor remove it, so every start of the definition fails. The hook looks for it too, which bars `virsh create` and `restore`.
A tester of the fix found that such a guest's disk was then renamed at its next stop. The record now names its QEMU, and does not outlast another's start.

libvirt undefines a domain only while its blocker is down. An agent that died between those two calls left `virsh start` working, on stale UEFI variables and TPM state.
So a directory in the place of QEMU's pid file stands in for that one call: libvirt cannot remove it, and starts nothing. It is in `/run`, so the definition's file is removed first, and synced.
An active domain has a pid file. So a source that has lost its job no longer undefines before it kills QEMU, which dated from before the blocker.

| option | why not |
| --- | --- |
| A save image with a wrong magic number, which the undefine removes | As we remember libvirt 11, it takes that for a corrupt image, removes it and boots. `virsh start --force-boot` removes any file. Not run. |
| Define an unstartable domain first | That needs the definition unlocked, so it could overwrite a tenant's define. |

**Cost.** One sync of a directory in the pause of a move that copies disks, and one in that of QEMU's stream.

**Test.** `libvirt/killed-in-undefine.sh`; `libvirt/lost-with-local-disk.sh`, also with `power-cut unattended` and `restarted`, and `a_guest_that_dies_in_its_handover_…` in `lab/tests/lab/kills/mirror.rs`.
