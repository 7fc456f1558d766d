# K14. A thread that two listings both missed was not waited for

**Showed.** From the code. Its direct read could then land after its page had been sent.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** The kernel may skip a thread when another exits during a listing. Two listings that agreed were believed.

**Fix.** The threads are counted between two listings, by `/proc/PID/status`. Those that are in both were there at the count, so if they are as many, none was missed.

**Cost.** One more read of `/proc` for each drain.

**Test.** `k14_a_thread_that_two_listings_in_a_row_miss_is_found` in `vmm/src/threads.rs`.

**Second reader.** Read, and found nothing.
With the fix taken out, its test fails.
