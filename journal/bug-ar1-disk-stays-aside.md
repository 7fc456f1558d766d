# AR1. A disk stayed set aside while its domain's autostart was in doubt

**Found by** the tester of arrivals, after a source's reboot in a call that was passed on.

**Cause.** One step put back both, and it waited for the domain to be started, which needs the disk.

**Fix.** The disks are put back as soon as the guest is known never to have run on the destination.

**Test.** `a_domain_that_is_off_and_was_seen_without_autostart_gets_that_back_only_once_it_is_started`.
