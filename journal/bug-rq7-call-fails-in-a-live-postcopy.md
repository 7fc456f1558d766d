# RQ7. A call that was passed on failed, though its postcopy went on to complete

**Found by** the tester who checked a record of requests against the promises.

**Cause.** libvirt fails the call when the destination's libvirtd restarts, and leaves the two QEMUs to finish. The agent passed that reply on while the job was open.

**Fix.** A caller that is peer to peer waits for as long as QEMU sends pages. After 5 s with none it gets libvirt's failure, since only it can recover that postcopy.

Such a call now has [no postcopy](no-postcopy-when-passed-on.md), unless its proxy is of the last release.

**Test.** `proxy/libvirtd-restarts.py postcopy` with that proxy, and `a_call_that_fails_while_its_postcopy_goes_on_is_answered_by_how_that_ends`.
