# RE11. A move just after a backup's start held up the domain for 30 s

**Showed.** The move failed with a timeout, and a query waited as long.

**Found by** the tester who checked a record of domains under load.

**Cause.** The offer's Begin takes a job, and then waits for the backup's.

**Fix.** A domain that has another job gets no Begin, and the move fails at once.

**Test.** `checks/findings/libvirt/offer-hangs-domain.sh`.
