# OP7. A domain was shut down in its backup

**Showed.** The backup had begun a second before the drain. One that uses a disk-only snapshot was cut short at any age.

**Found by** the tester of the operator's tools.

**Cause.** The verdict was as old as [EV4's](bug-ev4-shut-down-though-movable.md). A snapshot counted as lasting, and a lasting cause hid one that may pass.

**Fix.** The agent looks for a job, a block job and a disk-only snapshot just before each request, the repeated ones too. Causes that may pass come first.
It also refuses a domain whose `on_poweroff` would restart it at each request.

**Test.** `libvirt/shut-down-for-a-drain.sh backup`, and `snapshot`.
