# A TPM's state and UEFI variables on arrival

A tester who had not written the code read [the one move](one-move.md), and tried it as an operator would and under faults. That tester found the bugs below.

## The finds

Both kinds of state travel in QEMU's device state, and only the destination's swtpm and QEMU write them to files. decant neither checked nor synced those files, and Confirm deletes the source's TPM state with its definition.

| fault, on the destination | the move said | what was left |
| --- | --- | --- |
| The disk for `/var/lib/libvirt` fills during precopy | Completed | swtpm logged its failed write, and ran on from memory. Its file, of 1,315 bytes, was the new TPM that libvirt had made in Prepare. The guest's own, of 6,092 bytes, was on neither host. |
| A power cut just after the move | Completed | The variables were the template's again. With the TPM's state on a file system that nothing else had synced, that was gone too. |

A guest whose disk is sealed to its TPM does not boot after either, and nothing shows until then. `virsh migrate --persistent --undefinesource` lost both after the same power cut.
But it is decant that decides when the source may let go, so it can do better.

## Options

| | |
| --- | --- |
| Set the source's TPM state aside, as a disk is | It covers any fault. But the guest would still boot with a blank TPM, and its keys would stay on every host that it has left. |
| Probe for room before Prepare | The disk can fill later, as it did here. |
| Ask swtpm | QEMU has its only control connection, and libtpms ignores the result of that write. |
| **Look at the file before the resume, and sync before the definition** | Chosen. |

swtpm replaces its file at each write. So the destination notes the file's inode and time after Prepare, and gives the guest back unless they have changed by Finish. That the file exists proves nothing, since libvirt has just made one.
This adds one `stat` to the pause. It was run with TPM 2.0 and 1.2.

QEMU writes the variables only as the guest resumes, so the sync comes after that, and before `Completed`. If it fails, the move ends as when libvirt refuses the definition: the source keeps its own, and with it the TPM's state.

Not checked: a TPM with `<source type='file'>`, which swtpm writes in place. It is only synced.

## A definition that outlived its source's power cut

The same tester cut a source's power at Confirm, in a move that copied a local disk. The move had completed, but the source kept its definition for good, with its stale disk under the old name. No lock joins two local disks, so a `virsh start` there would have run a second copy.

libvirt writes a definition again, unchanged, when the job that copies a disk changes state. The move's record took the file's stamp at the pause, but the record that outlives a reboot had the one from Begin. So the definition passed for an operator's edit.
That record now gets the pause's stamp before the commit, and is written again only if the stamp differs. To compare texts instead would remove the definition of a domain that has come back.

## Left open

That tester also found [T10](bugs-of-deleted-code.md#definitions).

## What held

With a guest that checks its RAM and its disk:

- Moves by the engine between a hot-added DIMM, an internal snapshot and its revert, checkpoints, an overlay and its commit, a managed save, `virsh migrate`, a reset, and a block copy to a local disk. The same for a domain that 39a7c91 had moved before the fleet was upgraded.
- Round trips of a local overlay on a shared base, with a checkpoint, a pull, a commit and a resize between them. Every old file was set aside.

A copied overlay whose XML lists its base also read the same after a round trip under libvirt 12.8, with zeros over the base's data.
