# GU4. A socket with no `mode` was connected to

**Found by** the tester of the guards. An offer with `<serial type='unix'><source path=…/>` had the destination's QEMU connect to a service of that host's.

**Cause.** The list allowed only `mode='bind'`, but let it be left out, and libvirt's default is `connect`.

**Fix.** A Unix socket with a path and no mode is judged as one that connects. The other optional attributes in `VALUES` were read for the same mistake, and none was found.

**Test.** `a_socket_with_no_mode_is_taken_for_one_that_connects` in `libvirt/tests/xml.rs`.
