# A19. With `fallback_uri` or the proxy, every host is root on every other

**Found by** the audit of what the documents admitted.

**Showed.** With `fallback_uri`, a domain whose NIC named a script had the destination's libvirt run that as root.

**Cause.** That setting is the operator's consent to XML that vetting does not know to be safe. It is off by default.

**Tried.** Vetting was changed to refuse, from any source, whatever names a program: a NIC's script, an emulator that is not listed, and QEMU's environment and unknown arguments. The script was then refused.
But a domain with `<channel type='file'>` still had libvirt overwrite a file of root's, of mode 0600, on the destination. That is as good as root. Only a list of what is known to be safe ends all such ways, and that list is the default, which this setting turns off.
The change would have barred honest domains and closed nothing, so it was taken out again.

**Still open.** Two other ways were weighed, and neither was built:

- Consent for each domain. A host that has been taken over offers any XML under that domain's name and UUID. Consent to a hash of the XML would lapse with each hot-plug and change of the balloon.
- Vetting under the proxy. Nova's peer-to-peer migration gives each host a read-write login to its peers' libvirtd, which is root there with no decant.

**Test.** `libvirt/other-hosts-reach.sh trusted` and `trusted-file`, which are expected to fail.
