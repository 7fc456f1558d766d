# L16. One odd domain kept every domain of its host from being listed or moved

**Showed.** `odd-domain-blocks-host.sh`: one domain had an undeclared prefix in its `<metadata>`, or a tab in its name.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** XML that decant cannot parse failed the whole scan, and the controller rejects a whole report for a control character in one name.

**Fix.** That one domain is listed as unmovable, with the reason, and under its UUID if its name cannot be shown. Reasons are cut to 1,000 characters, since they quote the XML.

**Cost.** None. The odd domain itself blocks a drain until it is mended, or moved with `virsh migrate`.

**Test.** `checks/findings/libvirt/odd-domain.sh`.

**Second reader.** `odd-domain.sh` fails with the binary of before the fix.
