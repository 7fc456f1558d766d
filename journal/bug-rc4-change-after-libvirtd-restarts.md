# RC4. After the source's libvirtd restarted, a tenant's change killed the guest or was lost

**Found by** an outside check of the whole cluster's record.

**Showed.** In postcopy, `virsh blockresize` on the source aborted QEMU 7.2, and with it the guest. A snapshot, an attach or a checkpoint exited with 0, and never reached the guest.

**Cause.** The move's job went with libvirtd, and the source opened no other, since Begin may take the disks back.

**Fix.** While the guest may run elsewhere, also while its copy is held, the source opens an offline migration's job again, and has libvirtd keep it. It does so only where Begin is known to leave the disks alone.

| tried, on a paused domain with inactive disks | libvirt 11.3 | libvirt 12.8 |
| --- | --- | --- |
| An offline Begin | They stay inactive. | They are activated. |
| QEMU's capability `blockdev-set-active`, to tell the two apart | Listed. | Listed. |
| An offline peer-to-peer migration to a socket that never answers | It has a job, and activates them as it fails. | It has a job, and they stay inactive. |

The last would serve newer libvirts, but takes one of libvirtd's 20 workers for each copy, for as long as that is held. So a libvirtd is trusted by its version and by its driver's own text (`workarounds/begin_activates.rs`). A QEMU before 10.0 has no such command, and is the only kind that aborts.

The copy is still killed in the end, and not confirmed under that job. A first version confirmed it, which let QEMU close images that a refused resume had opened again (`libvirt/shared-tpm.sh source killed`).

**Cost.** None in a move without that restart.

**Test.** `owner/changed-after-restart.sh`, and the simulator's promise `Unchanged`.

**Still open.** A change gets through between libvirtd's start and the agent's Begin, and so for as long as the agent is down too. It always does on a libvirt after 11.3 with QEMU 10.0 or later.
