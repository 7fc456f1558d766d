# RD1. A passed-on postcopy lost its guest if the destination's libvirtd was away

**Found by** the tester who checked a record of requests against the promises.

**Showed.** That libvirtd died or hung in precopy, and the caller then asked for postcopy. No host was lost, yet the guest ran nowhere and could not be resumed.

**Cause.** libvirt ends the source's QEMU after a postcopy even if Finish has failed, and the next libvirtd ends a QEMU that has had no Finish.

**Fix.** Such a call has [no postcopy](no-postcopy-when-passed-on.md). The source's copy is whole. It is held until it is resolved, since the destination's agent has missed events.

**Test.** `proxy/no-postcopy.py away`.
