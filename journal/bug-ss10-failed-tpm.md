# SS10. After a full disk, each move of a TPM's domain failed in its pause

**Found by** a stress of libvirt domains.

**Showed.** `/var` was full for 2 s. The dry run then passed, and each move copied the disks and failed in the pause, with `TPM result for CMD_INIT: 0x101`.

**Cause.** swtpm's log on the source has `SWTPM_NVRAM_StoreData: Error (fatal)`, and then `Entering failure mode; code: 3, location: ExecuteCommand`. That mode is part of the state that QEMU sends, and the destination's swtpm logs `Could not initialize libtpms`. The guest's TPM fails every command until the guest is reset.

| option | verdict |
| --- | --- |
| Clear the mode in the state | The TPM's memory has a write that it reported as failed. A TPM must leave that mode only by a reset, which clears its PCRs under the guest. |
| Ask swtpm | QEMU holds both its connections, and a command sent on either would race the guest's. |
| Read the flag in swtpm's memory | libtpms exports no symbol for it. |
| **Read swtpm's log** | Taken. |

**Fix** (`disks/tpm_failure.rs`). A domain is barred while that report ends the log, and its TPM's state has not been written since. The log has no times, and a TPM that starts again logs nothing, but it does write its state. So a reboot of the guest lifts the bar.
A report that is older than the domain's QEMU does not count. At first it did, until the guest had used its TPM and the agent had scanned again, and the soak met that in one move.
The log is often on the disk that fills, so each scan allocates room past its end.

**Still open.** On a file system that copies on write, that room may not hold. If the report is lost, or the log is emptied, the moves fail in the pause as before, and the guest stays.

**Test.** `files/failed-tpm.py`.
