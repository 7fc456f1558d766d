# SS1. A restart in a move's set-up went unnoticed

**Showed.** A tenant ran `virsh destroy` and `start` while the destination was being prepared, between two of the agent's scans. The move went on with the new QEMU and the old proof.
With a `qemu-img commit` in between, the guest arrived on the destination's old base. Without, the source did not set its old disks aside, and started the guest on them, once as a second copy.

**Cause.** The source compared plans, and not QEMUs. Its record of the files that the move would leave named the first QEMU. `finish_departure` took the second for one that someone had started after the handover, and took back that record and the start blocker.

**Fix.** [The examination is repeated under the job](lock-first-then-look.md), and must be of the same QEMU. The record is written only then.

`finish_departure` no longer lowers a blocker, and another QEMU alone takes no record back. We first removed that branch altogether. But the hook tells an operator to remove the blocker in order to start a guest on its old files, and those would then have been set aside at its next shutdown. So the record goes only if the blocker has been removed, and another QEMU runs.
A domain that comes back has its last departure finished before Prepare, or is refused.

An agent still keeps a domain's entry across a restart that it has not seen. No proof rests on that entry.

**Test.** `files/changed-in-setup.py restart` and `commit`, and `files/other-qemu-after-handover.py`, all of which fail on 4f8810de. With `chosen`, the latter checks the operator's way.
