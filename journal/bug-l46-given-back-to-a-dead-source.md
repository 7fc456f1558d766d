# L46. A guest that cannot resume is given back to a dead source

**Found by** the independent checker, in tracing [L41's third case](bug-l41-root-owns-the-disk-after-prepare.md).

**Cause.** A destination that libvirt keeps from resuming for 3 s ended its QEMU, so that the source could resume. It did not ask whether the source still could.
So two faults in one handover lose the VM: the refusal, and the death of the source's QEMU. No disk is harmed, and the VM is listed as `failed`.

| option | verdict |
| --- | --- |
| Never give back | A refusal that lasts, with no other fault, would keep the guest paused until an operator came. It now runs again in 3 s. |
| Keep it if the source has said that its QEMU died | A source that has lost power says nothing. |
| Give back only when the source asks for it | Built. |

**Fix.** The destination *offers* the guest, as its step with a reason, and tries again each second. A source whose QEMU lives asks for it. The destination then tries once more, since someone may have resumed the guest, and only then ends its copy.
A guest that fails its checks after Finish goes the same way. A source without the feature `give-back` gets it unasked, as before. One that dies within a tick of asking, or after, still takes the guest with it: by then it had the only copy that could run.

**Test.** `a_guest_that_cannot_resume_is_kept_if_its_source_is_dead` in the lab, a story in the simulator, and the fault `ResumeRefused` in the model check.
