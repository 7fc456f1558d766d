# CT5. A failed call's proof judged the next move

**Showed.** A call that was passed on failed before Prepare. The guest got a snapshot, and the destination's agent killed the next move's waiting QEMU.

**Found by** a tester of the proxy's fixes.

**Cause.** With [the one admission](refusals-are-final.md) the destination held the next incoming QEMU to that proof, for up to 600 s.

**Fix.** A source whose call fails before it has sent anything withdraws it, before its caller is answered. One of decant's own moves withdraws it too.

**Test.** `checks/findings/proxy/admission.py stale`.
