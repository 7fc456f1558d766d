# L46. A guest that cannot resume is given back to a dead source

**Found by** the independent checker, in tracing [L41's third case](bug-l41-root-owns-the-disk-after-prepare.md).

**Cause.** A destination that libvirt keeps from resuming for 3 s ends its QEMU, so that the source can resume. It does not ask whether the source still can.
So two faults in one handover lose the VM: the refusal, and the death of the source's QEMU. No disk is harmed, and the VM is listed as `failed`.

| option | why not |
| --- | --- |
| Never give back | A refusal that lasts, with no other fault, would keep the guest paused until an operator came. It now runs again in 3 s. |
| Keep it if the source has said that its QEMU died | A source that has lost power says nothing. |
| Give back only when the source asks for it | The right fix. It adds a step to the handover, which 39a7c91 does not know, and to the model check. It is not built. |

**Test.** `known_issue_l46_…` in `lab/tests/lab/kills/owners.rs`.
