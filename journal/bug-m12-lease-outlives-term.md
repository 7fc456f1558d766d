# M12. An ended term kept its etcd lease, so nobody could lead

**Showed.** A leader stepped down while a watch had a reader that had stopped, or a dry run never ended. No controller led again.

**Found by** the reviewer of the controller, in the review of 1d217ea.

**Cause.** The lease was renewed until its last holder dropped it, and every request held it. The dry run's clock wrapped on a patch time of 500 million years.

**Fix.** The end of a term stops the renewal. The lease then runs out, and is not revoked, since tokens rest on it. A dry run takes a patch time of under a year, and gives up after two minutes.

**Cost.** None.

**Test.** `fleet/tests/etcd.rs`: `a_watch_that_nobody_reads_does_not_keep_the_lease_of_a_term_that_has_ended`.

**Second reader.** Read the fix and ran its reproduction again, and found nothing.
