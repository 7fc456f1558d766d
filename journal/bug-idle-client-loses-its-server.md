# R7-DR7. A host that served an idle guest's disk was called drained

**Showed.** Its NBD server had been restarted, and QEMU connects again only at its next request.

**Found by** an outside review of the design.

**Cause.** Only established connections counted.

**Fix.** A listener counts too, unless it is on loopback. Connections still count, since a listener on every address says nothing of which one a client uses.
The cost: a server that nobody uses blocks a drain until it is stopped or vouched for.

**Test.** `libvirt/served-to-an-idle-guest.sh`.
