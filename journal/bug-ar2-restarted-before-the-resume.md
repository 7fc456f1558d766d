# AR2. Two copies ran after a restart on the destination

**Found by** the tester of [the definition in Finish](finish-is-the-handover.md), with `virsh destroy` and `start --paused` just after it.

**Cause.** Only a resume counted as a use of the domain, so the source resumed its copy.

**Fix.** A start counts too, even one that is still under way.

**Test.** `libvirt/restarted-before-the-resume.sh`, and `machine/simulator`.
