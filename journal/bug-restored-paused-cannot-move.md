# R7-CL8. A suspended domain that was saved and started again cannot move

**Showed.** After `suspend`, `managedsave` and `start`, libvirt says `paused (migrating)`. The drain was blocked, the proxy refused, and `decant_vm_unhealthy` was 1. libvirt alone moves it.

**Found by** an outside test of clients.

**Cause,** as read. Only `PauseReason::User` counts as the owner's pause, in `set_up.rs` and `survey.rs`, even when the domain has no job.

**Open.** No fix has been tried yet.

**Test.** `libvirt/restored-paused.sh` is expected to fail.
