# RC3 and TC6. A guest that was saved or shut down in a move was called `failed`

**Found by** an outside test of the whole cluster. The source's agent died in precopy, and a tenant ran `virsh managedsave`, `shutdown` or `destroy` before it was back. The VM was then listed as `failed`, which means dead.
Under QEMU's stream it took no fault: a save that waited for the move's job got in at a cancel, and the move was called `lost` (TC6).

**Cause.** A new agent gave the engine no guest whose QEMU had ended, so nobody asked why it had. And without libvirt's events, only the reason `shutdown` counted as a clean end. With them, a save did not.

**Fix.** A source whose guest was never handed over, and whose QEMU libvirt has ended at someone's wish, still tells the engine so (`knows_its_end`). The reasons `destroyed` and `saved` count too, and so does a save's event.

**Cost.** One call to libvirt as the agent starts, for each such move. libvirt forgets a transient domain as it stops, so that one is still listed as `failed`.

**Test.** `libvirt/ended-without-an-agent.sh`.
