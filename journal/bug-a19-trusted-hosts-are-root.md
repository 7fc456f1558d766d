# A19. With `fallback_uri` or the proxy, every host is root on every other

**Found by** the audit of what the documents admitted.

**Showed.** With `fallback_uri`, a domain whose NIC named a script had the destination's libvirt run that as root.

**Cause.** That setting is the operator's consent to XML that vetting does not know to be safe. It is off by default.

**Still open.** Two ways were weighed, and neither was built:

- Consent for each domain. A host that has been taken over offers any XML under that domain's name and UUID. Consent to a hash of the XML would lapse with each hot-plug and change of the balloon.
- Vetting under the proxy. Nova's peer-to-peer migration gives each host a read-write login to its peers' libvirtd, which is root there with no decant.

**Test.** `libvirt/other-hosts-reach.sh trusted`, which is expected to fail.
