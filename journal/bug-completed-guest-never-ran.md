# DR8 and SO9. A move was `completed`, and its guest had never run

**Found by** a review of the design, and as SO9 by the simulator. The destination's agent died after Finish, while another program had a disk, and QEMU refused a resume. The next agent called the move completed, and the guest stayed paused on its only host.

**Cause.** Any attempt to resume breaks [the seal](finish-is-the-handover.md#the-proof). The machine took a broken seal for a guest that someone had resumed and suspended, and skipped both its checks and its resume.

**Fix.** A broken seal now only forbids giving the guest back (`Use::Tried`). The checks and the resume are skipped on proof alone: a state that only a guest that has run can have, libvirt's event, or QEMU's word that all its disks are active.
The last holds since libvirt breaks the seal only once it has the leases, and QEMU then refuses only if it cannot activate a disk.

To resume every such guest would have been simpler. It would undo a tenant's suspend whenever the agent was away.

**Cost.** QEMU says which disks are active only since 10.0. Under an older one, a guest that someone has both resumed and suspended while the agent was down is checked, and runs again. If it fails the checks, it waits for `virsh resume`.

**Test.** `libvirt/refused-resume.sh`, with `operator` and `agent`. The simulator has tenants' refused resumes, checks `TrueOutcome`, and no longer excuses SO9.
