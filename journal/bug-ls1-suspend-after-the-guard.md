# LS1. A dead agent's pause can come after its guard has gone

**Found by** [the soak of seeds](seeds-soak.md#the-second-thousand), which held the agent's call for most of a second.

**Cause.** The source's agent asks libvirtd for the pause, and dies. Its guard finds the guest running, and notes that no pause is under way. libvirtd then acts on the call.
The next agent finds the guest paused under the move's job, with no pause of decant's in the ledger. So it takes that for a tenant's `virsh suspend`, and leaves the guest paused.

**Still open.** libvirtd must leave that call unstarted while it answers several of the guard's, which only a relay has been seen to cause. The guard would have to wait until libvirtd has closed the dead agent's connection. No data is lost, and `virsh resume` ends it.

**Test.** `files/late-suspend.py` is expected to fail.
