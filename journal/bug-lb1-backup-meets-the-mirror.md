# LB1. A backup that meets a failed move's mirror can crash libvirtd 9.0

**Found by** [the soak of seeds](seeds-soak.md#the-second-thousand), once.

**Cause.** A move that failed ended libvirt's job first, so that its guest ran again, and then removed its mirror. A backup that was waiting for the job began between the two, and QEMU refused it: "block device is in use by block job".
libvirt 9.0 logged that it entered the monitor with no nested job, and crashed. We think that it met the agent's next command there. The next libvirtd could not read the status file, which had half a backup, and so did not find the domain.
Since [LK1](bug-lk1-mirror-ends-in-a-pause.md), a mirror whose link has failed stays until it is removed, which made this likelier under QEMU 7.2.

**Fix.** The mirror, its nodes and the seeding's bitmaps are removed before the job ends. If that fails, the guest goes on all the same, and they are removed afterwards.
If the source's agent dies or freezes before the pause, libvirt's job can still end first.

**Cost.** A move that fails in its pause, with its mirror still there, is paused for that removal too.

**Test.** `disks/backup-behind-a-move.sh` checks the order of the calls, and that the backup begins. The crash itself was never repeated.
