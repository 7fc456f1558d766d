# GU1. A comma in a firmware entry gave a guest a file of its destination

**Found by** the tester of the guards. A domain with `<entry name='opt/x'>v,string=,file=PATH</entry>` moved to a host that trusts no source, and its guest could read that host's PATH.

**Cause.** Vetting looked at no text, and at no attribute's characters below a row with `*`. libvirt pastes an entry, its name, its file and VNC's address into QEMU's options unescaped.

**Fix.** `vetting/text.rs` forbids `,` and `/` in every text and attribute, and lists the exceptions. A list of the known holes would have missed the next one. The common exceptions were tried with `virsh domxml-to-native` under libvirt 9.0 and 11.3: each came out escaped, in JSON, or as an argument of its own. A firmware entry may have doubled commas, as Ignition's JSON needs. An initrd may have no comma or space, since for a Multiboot kernel QEMU reads it as a list. A display's network must be among `interfaces`.

**Test.** `text_gives_qemu_no_options_and_libvirt_no_paths` and `a_display_listens_only_on_a_network_that_is_allowed` in `libvirt/tests/xml.rs`.
