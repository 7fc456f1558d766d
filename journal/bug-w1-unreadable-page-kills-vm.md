# W1. One unreadable page, and decant killed a running VM

**Showed.** A page of anonymous RAM could not be read, as after a memory error. The move failed in its first round with "the VMM has exited", and decant then killed that VMM.

**Cause.** Any failed `process_vm_readv` was called an exit. Nobody asked whether the process lived.

**Fix.** A failed read has an error of its own, with its place and its errno, and the VM stays. It is an exit only if the kernel says so: by the pidfd, a pending `SIGKILL`, or `ESRCH`.
Postcopy would meet a poisoned page only after the commit. So a host whose `HardwareCorrupted` is not zero reads every page before the move starts, and again before the pause if that figure has risen.

**Cost.** On such a host each move first reads its guest once. A guest with a poisoned page stays where it is.

**Test.** The five `w1_` tests in `engine/tests/engine/regions/missing.rs`, and `checks/findings/pages/w1-unreadable.sh`.

**Still open.** A page that is poisoned after the pause, and before it was sent, is gone. The VM is then lost at the postcopy timeout, with that cause. `known_issue_w1_…` shows it.

**Second reader.** Ran `w1-unreadable.sh` again, which held, and added the test of what is still open.
The gap opens at the last look, just before the pause, and not at the commit: a page that was poisoned in the pause of a forced postcopy lost the VM too.
