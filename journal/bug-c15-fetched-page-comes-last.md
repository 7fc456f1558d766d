# C15. A guest waited for its page until the whole postcopy had ended

**Showed.** In the outsider's `narrow`, one stream of 66 carried 25 MB/s all along, and a guest that had faulted got its page with the very last frame. The wait grew with the VM, and no stall was shown.

**Found by** [the independent check](independent-check.md).

**Cause.** A fetch is answered on the connection that carried it, and the page then goes to the back of the queue. If the urgent and the control connection both drop large packets, the page that the guest needs is the last to come.

**Fix.** A fetch that comes on any other connection shows that the urgent one has failed. Its page is answered as before, but is also made pending, and the push goes on from there.

**Cost.** While there is no urgent connection, a fetched page is sent twice.

**Test.** `engine/tests/engine/progress.rs`: `a_page_whose_answers_all_get_stuck_is_pushed_before_the_rest`.

**Second reader.** Only read it. The page is pushed only after the last scan, and so as a final copy.
With the fix taken out, its test fails.
