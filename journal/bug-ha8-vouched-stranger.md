# HA8. One vouched server stood for any other

**Found by** the tester of the handover.

**Showed.** A caller's XML named the same export on another, vouched server, and the guest resumed on that disk.

**Cause.** The destination took the operator's word, whichever server the source had.

**Fix.** The source refuses to exchange a server that it does not vouch for with one that it does.

**Test.** `another_slice_or_a_vouched_stranger_is_not_the_same_disk`.
