# EV4. A guest that could move was shut down

**Showed.** A snapshot was deleted, and `host drain --unmovable shut-down` followed at once. The domain was shut down, and not moved.

**Found by** the tester of everyday use.

**Cause.** libvirt sends no event for that, so the agent's verdict was up to 5 s old.

**Fix.** A domain is first asked only after a scan that began once its shutdown was due.

**Cost.** Such a drain takes up to 6 s longer.

**Test.** `a_domain_is_shut_down_only_after_a_scan_that_began_once_that_was_due`.
