# OP9. After a restore, a VM was moved to a host in mid-patch

**Showed.** A hook rebooted its host twice, and the first boot started a domain. After the restore the host was open. It got a VM, which the second reboot killed.

**Found by** the tester of the operator's tools.

**Cause.** A host with a live VM was taken for one that had not been handed over.

**Fix.** The host itself [records that it was drained](may-reboot.md), until a controller opens it. After an old store each such host is closed, and gets no second hook. So is one that has only domains, if its agent keeps no record.

**Test.** `after_an_old_store_a_host_with_domains_is_open_only_if_it_says_that_it_was_not_drained`; `libvirt/restore-in-mid-patch.sh`.
