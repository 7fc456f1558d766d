# W9. The engine took domains that run guests of their own, and destinations that were untested

**Showed.** From the code; no machine with VMX was at hand. The CPU writes an inner guest's virtual-APIC page and posted interrupts past all page tables, so a stale copy could be kept.
Also, a destination checked neither its own QEMU's version, nor whether its libvirt added vhost-net or AppArmor (`untested-destination.sh`).

**Cause.** Vetting admits any `<cpu>`, and must: the host's model allows nesting nearly everywhere. Only the source was inspected.

**Fix.** The source asks for KVM's count of entries into inner guests (`nested_run`), and whether a vCPU is inside one (`guest_mode`): every 10 s at rest, when the move begins, and in the pause. A guest that has ever entered one goes by libvirt, which uses KVM's own log.
After Prepare, the destination vets the domain as its own libvirt runs it, and checks its QEMU's descriptors and version.

**Cost.** One more call to QEMU in the pause of a domain under KVM.

**Test.** The `w9_` tests in `vmm/src/libvirt/nesting.rs`; `the_usual_settings_of_real_domains_pass`; `untested-destination.sh`; `destination-adds.sh`.

**Still open.** If only the destination has an untested QEMU, vhost-net or AppArmor, the move fails with that reason, and libvirt is not asked, since the source chooses the engine. A dry run does not foresee it.
With `inject = false` on the source, its domains go by libvirt (`destination-adds.sh apparmor fallback`).

**Second reader.** Ran a real inner guest under KVM, on an emulated AMD processor: the count rose. But after QEMU's own migration the count was 0 while the vCPU still ran that inner guest, so `guest_mode` is now asked too. The destination's refusals of vhost-net and AppArmor fire, with stand-ins for both.
