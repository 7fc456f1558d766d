# HO3. A whole guest stayed paused on its destination for an error that had passed

**Showed.** The source lost power after the commit, and the disk's server stood still for 13 s. The guest waited until its destination's agent was restarted.

**Found by** the tester of libvirt's hosts.

**Cause.** The destination kept its first failed check for good, and no source was left to ask for the guest.

**Fix.** A failed check stands for 3 s, which spares a source that asks a second wait. Then it is made again.

**Test.** `libvirt/refusal-that-passes.sh`.

**Not done.** While a refusal lasts and the source is dead, only the destination's log gives its reason.
