# FL7. A domain that `virsh` moves to a silent host is not listed

**Found by** the tester of the fleet. A leader that had not watched it go listed it as `unknown`.

**Cause.** `deregister_shut_off` drops the entry, and does not ask whether a host in service is silent.

**Fix.** The entry is marked, and stays until every host has scanned its domains since (`state/vanished.rs`). It is listed, as `unknown`, only while a host in service is silent.
To ask only whether a host is silent at that moment would miss one whose silence has yet to be noticed.

**Cost.** Two writes for each domain that is shut off, where there was one. While a host in service is silent, each such domain is `unknown`.

**Test.** `a_domain_that_vanishes_is_unknown_until_each_host_that_could_have_it_has_looked`, and `libvirt/domain-leaves-for-a-silent-host.sh`.

AN5: the tester of this fix found that a host counted as having looked once its agent was back, though its libvirtd was down. Only a scan counts now, and the domain is listed until then.
AN6: `host remove` wiped the mark, so that a domain which was shut off was `failed`. It now keeps it (`a_domain_that_is_shut_off_has_not_failed_once_its_host_is_removed`).
