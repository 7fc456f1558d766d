# GU6. A domain named `..` deleted other domains' files

**Found by** the tester of the guards. It moved, and the destination lost another domain's UEFI variables, snapshot record and monitor socket.

**Cause.** As it defines a domain, libvirt empties `snapshot/NAME`. Vetting never looked at the name.

**Fix.** A name that is `.` or `..`, or has a `/`, is a *veto*. Unlike a risk, that holds for a trusted source too. The source lists such a domain as one that nothing can move, so a dry run says so.

**Test.** `a_name_that_is_a_path_is_refused_from_any_source` in `libvirt/tests/xml.rs`.
