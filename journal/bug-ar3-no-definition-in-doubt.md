# AR3. A move in doubt left no host with the definition

**Found by** the tester of [the definition in Finish](finish-is-the-handover.md). The guest was resumed and stopped while its destination's agent was down.

**Cause.** The next agent took the definition back, and the source set its own aside, for its old UEFI variables.

**Fix.** Only proof that the guest never ran takes the definition back.

**Test.** `libvirt/ran-and-stopped-unseen.sh`.
