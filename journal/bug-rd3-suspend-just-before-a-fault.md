# RD3. A suspend just before a fault of the source is undone

**Found by** the tester who checked a record of requests against the promises.

**Showed.** `virsh suspend` succeeded in the precopy of QEMU's stream. The source's agent or libvirtd died within 0.15 s, and the guest then ran on its source.

**Cause.** The agent learns of such a suspend only at its next poll ([A13](bug-a13-suspend-undone.md)). libvirt blames the pause on the migration, and resumes the guest when that fails.

**Still open.** One fix was built and run, for a dead libvirtd. Before it resumed the guest by QEMU's own monitor, the agent noted a suspend if QEMU said `paused` and its migration `active`.
The guest still ran, in 4 runs of 4. The agent has probably cut the stream by then, and QEMU also says `paused` of a stream that has failed in its own pause.
No fix was tried for a dead agent: its relay goes with it, so libvirt resumes the guest at once.

**Test.** `proxy/suspend-before-a-fault.py libvirtd` and `agent` are expected to fail.
