# K42. A follower that had been down got the revocation list only when it led

**Showed.** Until then it served a revoked certificate.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** Only the leader exchanged lists with agents.

**Fix.** While it waits for the lead, a controller reads some hosts from etcd, and exchanges lists with three of them every 5 s.

**Cost.** A follower must be able to reach agents, as it must to lead.

**Test.** `fleet/tests/etcd.rs`: `a_follower_fetches_the_revocation_list_that_it_missed`.

**Second reader.** Read the fix, and found nothing.
With the fix taken out, its test fails.
