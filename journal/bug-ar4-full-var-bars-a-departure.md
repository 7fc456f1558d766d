# AR4. No domain can leave a host whose `/var` is full

**Found by** the tester of the handover's fixes. The move fails, and the guest stays.

**Cause.** The source syncs a record of what it must tidy after a power cut, and has no room for that. A transient domain needed none until its disks were put back too.

**Still open.** No fix was tried, and it has no test. Room that the agent keeps in reserve may end it.
