# A guest's state that is on no disk

**Problem.** UEFI variables, a TPM's state and the definition were left to QEMU and libvirt, and testers lost each of them with no fault at all:
[DI2](bug-di2-shared-tpm-deleted.md), [DI4](bug-di4-paused-domain-loses-variables.md), [DI5](bug-di5-stream-loses-variables.md), [DI6](bug-di6-defined-tpm-deleted.md) and [EV2](bug-ev2-definition-on-the-old-disk.md).
Only the options in bold were built. The others were judged by reading.

## Flash that changes under QEMU's stream

| option | verdict |
| --- | --- |
| Fail the move | A guest that keeps writing never moves. It remains for an older destination. |
| Always send it | Adds its size to every pause, and needs QEMU's memory on hosts that hide that. |
| **Send it if its file has changed** | The file's time and hash tell that in any format. A change that is undone again still has a new time. |

## Storing it on the destination

| option | verdict |
| --- | --- |
| Let a paused guest run for a moment | It must not run. |
| Read it by `pmemsave` | A guest that is paused in a write would give the chip's status for every byte. |
| Have the agent write the file | It may be qcow2, or on the network, and QEMU has it open. |
| `qemu-io` in the monitor | Reports no error, and takes no path with a space. |
| **Read QEMU's memory, and write by a backup job** | Any format, with errors. It is done for a running guest too, so that a full disk leaves the guest on its source. |

## Telling that a TPM's state is shared

`directories` misses a state that is mounted elsewhere. A new kind of image in the proof would be refused by the last release's controller, and a new field dropped.
**So the mark is a file whose name says all,** and nothing has to travel.

## Calls that get in before the definition

This choice left a narrower case, and [was replaced](finish-is-the-handover.md).

| option | verdict |
| --- | --- |
| Define before Finish | Brings back [the undo](define-after-the-resume.md), and its stray definition after a power cut. |
| Define, and remove the file again | libvirt forgets it at a restart, which is one of the gaps. |
| **Define within the job, and follow the disks' pivots** | A pivot is the only change that libvirt makes to a definition unasked. Any other call that needs one fails on a transient domain. |
