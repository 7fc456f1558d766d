# LB1. A backup that meets a failed move's mirror can crash libvirtd 9.0

**Found by** [the soak of seeds](seeds-soak.md#the-second-thousand), once.

**Cause.** A move that fails ends libvirt's job first, so that its guest runs again, and then removes its mirror. A backup that was waiting for the job began between the two, and QEMU refused it: "block device is in use by block job".
libvirt 9.0 logged that it entered the monitor with no nested job, and crashed. We think that it met the agent's next command there. The next libvirtd could not read the status file, which had half a backup, and so did not find the domain.
Since [LK1](bug-lk1-mirror-ends-in-a-pause.md), a mirror whose link has failed stays until it is removed, so this is likelier under QEMU 7.2 than it was.

**Still open.** Removing the mirror before the job ends would close the gap, and lengthen a failed move's pause. No test shows it, since it takes a race inside libvirtd.
