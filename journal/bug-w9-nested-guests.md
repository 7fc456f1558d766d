# W9. The engine took domains that run guests of their own, and destinations that were untested

**Showed.** From the code; no machine with VMX was at hand. The CPU writes an inner guest's virtual-APIC page and posted interrupts past all page tables, so a stale copy could be kept.
Also, a destination checked neither its own QEMU's version, nor whether its libvirt added vhost-net or AppArmor (`untested-destination.sh`).

**Found by** the reviewer of the page path, in the review of 1d217ea; also by the audit of known issues.

**Cause.** Vetting admits any `<cpu>`, and must: the host's model allows nesting nearly everywhere. Only the source was inspected.

**Fix.** The source asks for KVM's count of entries into inner guests (`nested_run`), and whether a vCPU is inside one (`guest_mode`): every 10 s at rest, when the move begins, and in the pause. A guest that has ever entered one goes by libvirt, which uses KVM's own log.
After Prepare, the destination vets the domain as its own libvirt runs it, and checks its QEMU's descriptors and version.

**Cost.** One more call to QEMU in the pause of a domain under KVM.

**Test.** The `w9_` tests in `vmm/src/libvirt/nesting.rs`; `the_usual_settings_of_real_domains_pass`; `untested-destination.sh`; `destination-adds.sh`.

**Falling back.** If only the destination has an untested QEMU, vhost-net or AppArmor, that attempt fails before any page is sent. The host then reports the refusal for five minutes, and the domain [goes by libvirt](bug-l16-slow-prepare-and-false-promises.md),
within the same `vm migrate` or drain (`destination-adds.sh apparmor fallback`). The cost is one failed attempt in the list.
AppArmor and SELinux hold for the whole host, so its agent asks libvirt for those beforehand (`destination-adds.sh apparmor dry-run`, with a stand-in for AppArmor).

**Dry runs** promised the engine for the other two until that first attempt. They now [ask the destination](bug-l6-guest-moved-onto-another-disk.md), which starts the domain's emulator with no machine and checks it as it would after Prepare.
It foresees vhost-net by libvirt's rule: the host has `/dev/vhost-net`, and a KVM guest has a virtio card whose driver is not `qemu`. That costs a QEMU for a moment for each planned move.
`dry-run-asks.sh qemu` and `vhost-net`, and `destination-adds.sh vhost-net dry-run`, show it with stand-ins. The rule was not run against a real vhost-net.

**Second reader.** Ran a real inner guest under KVM, on an emulated AMD processor: the count rose. But after QEMU's own migration the count was 0 while the vCPU still ran that inner guest, so `guest_mode` is now asked too. The destination's refusals of vhost-net and AppArmor fire, with stand-ins for both.
