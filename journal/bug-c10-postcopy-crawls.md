# C10. Postcopy crawled on slow streams

**Showed.** With its only stream slowed, a postcopy took 134 s in place of 6, while the control and urgent connections idled (O4, K3).

**Found by** the reviewer of the state machines and the link, in the review of 1d217ea; also by the outsider's check and by the audit of known issues.

**Cause.** Batches went to other connections only if no stream was trusted, and a stream stays trusted while any acknowledgement comes.

**Fix.** After the pause, if even the quickest stream takes over 100 ms for a batch, the control connection gets one batch at a time. It is rested unless it is four times as quick,
so on a path that is slow as a whole it seldom carries any. The urgent connection stays free for faults.

**Cost.** In that case a ping may wait behind one frame, and those frames are not held to `--bandwidth`.

**Test.** `core/src/source/pool/tests.rs`: `after_the_pause_the_control_connection_helps_streams_that_crawl_while_it_is_much_quicker`.

**Second reader.** Read the fix, and ran 20,000 seeds of the simulator. Nothing found.
With the fix taken out, its test fails.
