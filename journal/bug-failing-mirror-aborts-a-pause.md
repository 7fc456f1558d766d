# R7-SK1. A mirror that failed in a pause aborted its source's QEMU

**Found by** the soak of local disks, under QEMU 10.0 and 11.1: the destination lost power as the source paused a guest whose disk had an I/O thread. QEMU ended with `job_set_aio_context: Assertion 'job->paused || job_is_completed_locked(job)' failed`.

**Cause.** At each stop and resume QEMU moves such a disk between threads, after a drain that should pause its job. The drain waits for the job's requests. If those fail, the job leaves its loop without pausing, and tells the drain that it is quiet.

**Wrong guess.** That the resume met the job. A plain `virsh suspend` shows the abort, so it is the stop.

**Fix.** If any copied disk has an I/O thread, a job that meets an error stops, and ends only when the agent aborts it, as [under QEMU 7.2](bug-lk1-mirror-ends-in-a-pause.md). The agent does that [before it resumes the guest](bug-lb1-backup-meets-the-mirror.md).

**Cost.** Such a move's error names only a full disk or an I/O error.

Under QEMU's stream libvirt starts the mirror, and has it end at an error. That aborted QEMU 10.0 too, so the stream no longer copies such a disk. A domain that has one, and that the engine cannot carry, blocks a drain.

**Test.** `disks/mirror-fails-in-a-suspend.sh`.
