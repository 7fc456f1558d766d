# A12 and F14. A network disk could be another disk on the destination

**Found by** the audit of what the documents admitted.

**Showed.** From the code: Gluster, SSH, HTTP, NFS by QEMU and pools with `mode='direct'` moved with no check at all.

**Cause.** Only RBD, iSCSI and NBD have [a proof](network-disks.md).

**Fix.** Any other needs the operator's word, in `vouched_servers`.

**Test.** `a_network_disk_that_has_no_proof_needs_the_operators_word`.

**Still open.** The proof passes a disk of the same size that has taken the name on its server, and an address that the destination translates to another server's (`known_issue_a_guest_moves_onto_a_disk_…`).
An RBD image's ID needs the guest's key, two `tgt` servers give one identifier, and QEMU's monitor shows neither.
