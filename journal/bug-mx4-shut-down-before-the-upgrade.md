# MX4. A domain that an agent of 0.2.0 had shut down stayed off after a restore

**Showed.** A drain shut a domain down, its host was upgraded and rebooted, and the store was put back. The domain never started.

**Found by** the tester of mixed releases.

**Cause.** 0.2.0 keeps no list of such domains, and the upgraded agent was never given the store's.

**Fix.** The controller repeats the order to shut down for each domain that is off and that the host's list lacks. That only adds it to the list. It does so only while the host is closed to starts, so the order finds no guest that runs.

**Test.** `a_closed_host_is_told_of_a_domain_…` in `fleet/src/state/reboot_tests.rs`.

**Left.** By reading, the domain stays off if the store is put back before any controller has heard the new agent.
