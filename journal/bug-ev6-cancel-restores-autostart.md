# EV6. A cancelled move turned autostart on against the operator

**Showed.** `virsh autostart --disable` waited for the move's job and succeeded, and autostart was on.

**Found by** the tester of domains' everyday life.

**Cause.** It was set after the job's end, whether or not the move had removed the link.

**Fix.** Only a link that the pause has removed is put back, and within the job.

**Test.** `checks/findings/libvirt/cancel-undoes-a-command.sh autostart by-stream`.
