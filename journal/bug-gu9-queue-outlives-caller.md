# GU9. One host's questions kept other hosts out

**Found by** the tester of the guards. A host asked for a domain's state 6,000 times and hung up. Another got no answer for over 30 s.

**Cause.** A handler runs to its end though its caller has gone, and the queue had no bound.

**Fix.** [Each route has limits](route-limits.md). A host has 64 such questions in flight, and further ones are refused at once.

**Test.** `a_host_at_its_limit_keeps_no_other_host_out` in `http/src/routes/limits.rs`.
