# A copy ahead barred a tenant's commit into a shared base

**SD12.** Found by an outside test of seeds.

**How it showed.** `virsh blockcommit` failed with `Failed to get "write" lock` for as long as a pass lasted.

**Cause.** The destination's `qemu-nbd` locked the whole chain.

**Fix.** It locks only the seed. The pass watches the bases, and a write to one has the seed compared.

**Test.** `disks/commit-is-refused.sh`.
