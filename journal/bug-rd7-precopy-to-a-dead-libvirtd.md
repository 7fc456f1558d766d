# RD7. A guest was held since its destination's libvirtd had died in precopy

**Found by** the tester who checked a record of requests against the promises.

**Showed.** A call without `--p2p` was passed on, and the destination's libvirtd died. The two QEMUs went on, the guest was sent whole, and its copy was held until an operator resolved it.

**Cause.** That host's agent had missed events, and so could not say that the guest never ran there.

**Fix.** It ends a QEMU that awaits Finish as soon as its libvirtd has exited. The next libvirtd would do so anyway, and precopy now fails with the guest running.
A copy is still held if that libvirtd hangs, or dies after the last page, or with its agent: [the rule](../docs/errors.md#calls-that-the-proxy-refuses) then has no word to go by.

**Test.** `proxy/libvirtd-restarts.py precopy`.

**Since [one way to move](one-way.md),** no call is passed on, so what was left of this in such a call is gone, with its tests.
