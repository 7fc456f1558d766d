# K39. libvirt's own migration sent memory in the clear

**Showed.** On a fleet with TLS, the stream of a domain that went by the fallback could be read on the wire. Most real domains go that way.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** decant never asked libvirt for TLS.

**Fix.** It does, unless the agent has `plaintext = true` or `fallback_plaintext = true`. A host with no certificates for QEMU says so in dry runs and the doctor. decant's own certificates are not used: libvirt would hand the host's key to every QEMU.

**Cost.** An operator must give QEMU certificates, or opt out. QEMU's TLS is one more load on its single migration thread, which was not measured.

**Test.** `checks/findings/libvirt/fallback-in-the-clear.sh` listens on the wire. The hosts of those scripts now have such certificates.

**Second reader.** Hosts with no certificates refuse the move before it starts, and name both remedies. `enroll --fallback-plaintext` works on real machines (`newcomer/n6-unseen.sh`, `n9-enroll.sh`).
