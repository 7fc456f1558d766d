# IM1. A call that was passed on moved a guest onto its snapshot's base

**Found by** the tester of the fix for [L6](bug-l6-guest-moved-onto-another-disk.md), which caused it. No release had it.

**Showed.** A disk snapshot got libvirt's job just before a peer-to-peer call did. Both succeeded, and the guest ran on the base image, without what it had written since.

**Cause.** To add its library, the proxy gave the call a `destination_xml` that it had read outside libvirt's job. libvirt's check of that XML ignores the disks' sources.

**Fix.** The proxy edits only an XML that libvirt's Begin or the caller has given. For any other call the destination's `migrate` hook adds the library, if its agent has admitted that domain.
Comparing the XML again once the job is open would race with a short precopy.

**Test.** `libvirt/snapshot-before-perform.sh`.
