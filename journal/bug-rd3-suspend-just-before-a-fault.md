# RD3. A suspend just before a fault of the source is undone

**Found by** the tester who checked a record of requests against the promises.

**Showed.** `virsh suspend` succeeded in the precopy of QEMU's stream. The source's agent or libvirtd died within 0.15 s, and the guest then ran on its source.

**Cause.** The agent learns of such a suspend only at its next poll ([A13](bug-a13-suspend-undone.md)). libvirt blames the pause on the migration, and resumes the guest when that fails.

**A limit.** One fix was built and run, for a dead libvirtd. Before it resumed the guest by QEMU's own monitor, the agent noted a suspend if QEMU said `paused` and its migration `active`.
The guest still ran, in 4 runs of 4. The agent has probably cut the stream by then, and QEMU also says `paused` of a stream that has failed in its own pause.
No fix was tried for a dead agent: its relay goes with it, so libvirt resumes the guest at once.

Any fix only makes the instant shorter. libvirt answers the suspend before anyone else can hear of it, and records it as it does the migration's own pause.
The one sign is a QEMU that is paused while its stream is active, and that lasts only as long as the stream. A second process could keep the relay open and watch for it, but may die with the agent.
libvirt then resumes the guest by itself. Only whoever answers the call could note it first, and [that is libvirtd](bug-a13-suspend-undone.md).

**Test.** `proxy/suspend-before-a-fault.py libvirtd` and `agent` are expected to fail.
