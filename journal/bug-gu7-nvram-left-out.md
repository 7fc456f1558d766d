# GU7. UEFI variables with no path overwrote another domain's

**Found by** the tester of the guards. A domain `db` was offered with an empty `<nvram>`. libvirt chose `db_VARS.fd`, which a renamed domain still had.

**Cause.** The lists of a domain's files had only the paths that were written out.

**Fix.** They now have both paths that libvirt may choose, whenever the XML asks for UEFI and names no place. That goes for the host's own definitions too, which libvirt 9.0 completes only at their start. To refuse such XML would have barred those definitions from moving. To have libvirt complete the XML first takes a define, and a define under the domain's own name is what does the harm in [GU6](bug-gu6-name-of-dots.md).

**Test.** `uefi_variables_count_as_a_file_though_their_path_is_left_to_libvirt` in `libvirt/tests/xml.rs`.
