# LA1. A passed-on postcopy's call fails though its guest has moved

**Showed.** In 2 runs of 2, the destination's libvirtd was down from postcopy until 8 s after the source's QEMU had ended. The guest was whole there, and the call failed.

**Found by** the tester of RQ7's fix.

**Cause,** by reading. `Passage::decide` passes libvirt's reply on if the destination is silent, and `goes_on` gives up after 5 s.

**Fix.** Such a call has [no postcopy](no-postcopy-when-passed-on.md).

**Test.** `proxy/no-postcopy.py`.
