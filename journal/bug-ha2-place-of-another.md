# HA2. A copy to the network overwrote another disk

**Found by** the tester of the handover.

**Showed.** A caller's XML named another domain's blank export, or one export for two disks. The move succeeded.

**Cause.** The [first rule for such copies](network-copies.md) asked only that the place be blank.

**Fix.** No other disk of the domain, and no other domain on either host, may name the place. The destination looks again after Prepare.

**Test.** `checks/findings/libvirt/network-copies.sh`.
