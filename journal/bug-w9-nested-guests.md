# W9. The engine took domains that run guests of their own, and destinations that were untested

**Showed.** From the code; no machine with VMX was at hand. The CPU writes an inner guest's virtual-APIC page and posted interrupts past all page tables, so a stale copy could be kept.
Also, a destination checked neither its own QEMU's version, nor whether its libvirt added vhost-net or AppArmor (`untested-destination.sh`).

**Cause.** Vetting admits any `<cpu>`, and must: the host's model allows nesting nearly everywhere. Only the source was inspected.

**Fix.** The source asks for KVM's count of entries into inner guests (`nested_run`): every 10 s at rest, when the move begins, and in the pause. A guest that has ever entered one goes by libvirt, which uses KVM's own log.
After Prepare, the destination vets the domain as its own libvirt runs it, and checks its QEMU's descriptors and version.

**Cost.** One more call to QEMU in the pause of a domain under KVM.

**Test.** `w9_a_guest_is_refused_once_any_vcpu_has_entered_an_inner_guest`; `the_usual_settings_of_real_domains_pass`; `untested-destination.sh`. No real inner guest has been tried.
