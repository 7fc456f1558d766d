# LT1. A guest could start on a stale volume of a pool that was mounted late

**Found by** the tester of the fixes of a domain's files.

**Cause.** The fix of [DK1](bug-dk1-unmounted-disk-passes-for-gone.md) set aside only a definition that named the missing path, and libvirt has no path for a missing volume.

**Fix.** The definition of the guest is set aside whatever it names.

**Test.** `libvirt/unmounted-pool.sh`.
