# C19. Postcopy waited for all that the sockets of slow streams held

**Showed.** In the outsider's `crawl`, seed 9856669, a postcopy took 9.9 s while all its streams, and new ones too, were slowed to 1 Mbit/s. Its records were not kept, and the seed did not show it again.
`outsider/c19-full-sockets.py` has the same fault, and 3 of its 80 postcopies took 8.8 to 11.8 s. In one that was traced, the control connection had sent every page that was left within a second.
It then idled for over 5 s, while four sockets held 1.2 MB. No page was wrong.

**Found by** [the independent check](independent-check.md).

**Cause.** [C17](bug-c17-slow-streams-in-the-pause.md)'s, whose fix covered only a pause with postcopy forbidden. Each late acknowledgement restarts a stream's timeout, and lengthens it to 3 s.
So a stream that delivered a batch now and then never stalled, and the batches that its socket had taken while it was quick went nowhere else. At 1 Mbit/s, 1.2 MB take 10 s.

**Fix.** After the pause, a stream stalls if its oldest batch was sent over 3 s ago. Each does so only once, and no replacement does, since the whole link may be slow.
Nor does any while the control connection's latest batch took 0.3 s or more.

**Cost.** On a link so slow that a batch takes 3 s, what the sockets hold may be sent twice, once in a session.

**Test.** `core/src/source/pool/tests.rs`: `c19_postcopy_does_not_wait_for_all_that_the_socket_of_a_slow_stream_holds`. With the fix, the longest of the script's 80 postcopies took 6.0 s.

**Limits.** A timeout of 3 s can still pass twice: before the other connections take over, and for the last batches. A replacement that was quick, and turns slow in a second fault, is still waited for.

**Second reader.** No fault found, at a load of 60 to 220. Its test fails without the fix. The script's 8 s is within the judge's bound, 8.5 s for that VM, which is older than the bug.
The cases of C1, C10, C17, O1 and O4 held, though O1's set-up failed once first. So did the outsider's `trickle`, also with lost packets, its `crawl`, and 20,000 seeds of the simulator.
`narrow`, seed 4102, failed for two stalls of 3.5 and 5.3 s at a load of 190. Both were before the pause, where this rule does not act.
With the whole link cut to 3 to 8 Mbit/s at the pause, and 1 to 64 streams, 74 moves completed, in about the time that they took without the fix. At the worst, 64 streams on 3 Mbit/s, it was 94 s against 93 s, and either sent the VM two or three times over.
Three runs of that set-up ended early, since a call to the controller timed out, at a load of 160 to 200. The runs without the fix, which were of a release build, did not, nor did any at a load under 100. That was not traced further.

Two tests on Debian's kernel had timed out once with an earlier form of the fix. With a probe in it, the rule never acted in the engine's 197 tests, nor in two more runs of those two, at a load of 80 to 120.
Older peers were only read: one without `failover` never meets the rule. A control connection that has had no batch acknowledged counts as quick, so that guard does not always hold the rule back on a slow path.

**Left open at first.** With the fix, a postcopy took 13.6 s in [the outsider's `crawl`, seed 3751968](independent-check.md#at-b335acc-and-after-its-fixes). No page was wrong, and no fault of the guest took over 7 ms.

*The record shows* one fault: the 16 streams shared 1 Mbit/s from the pause on, and all other connections, new ones too, had the whole link. Twelve replacements opened 3.0 s after the resume, and none later.
The destination logged no closed connection; 30 of the run's 36 other moves with replacements have one. It dropped 1,838 copies of pages that it had already. The source reported a stall, which takes 2 s without progress, just before the end.

*The rest is inferred,* since the log names no batch, stall or pong. A replacement that delivers closes a stalled stream, so probably none delivered. The code gives a replacement no retransmission while any stream is trusted.
So the twelve's batches would have gone to the other four, which were as slow. A stalled stream is trusted again once its socket has drained and it answers a ping, and the rule never stalls it twice.
If the four stalled in their turn, their batches went back to such streams, and no more were dialled, since the idle replacements count as live. The control connection helps with only one batch at a time.
The record cannot tell this from four streams that never stalled, nor the rule from the ordinary timeout at 3.0 s.

`known_issue_c19_retransmissions_…` runs the real pool over a model of three streams on one slow path, with sockets of any size. It takes that course: two replacements at 3 s, which carry nothing, none later, and 21 s in all.
That shows that the pool can do so, not that this move did. The test's bound is met if a stream that has turned slow gets no more batches, but that was tried in this model only, and not on a link that is slow as a whole.

Two other gaps are known from the code. A replacement that was quick and turns slow is waited for (`known_issue_c19_a_replacement_…`); that takes a second fault, which this move did not have.
And the rule does not act while the control connection's latest batch was slow, even if the urgent one is quick (`known_issue_c19_the_control_connection_…`). That connection was not slowed here, but at a load of 76 one late batch cannot be ruled out.

## Fixed: a stream is judged by its batches, not by its age or its pong

- In postcopy, a stream that has turned slow goes on probation, like a replacement. Its pong shows only that its socket has drained, so it no longer earns it the other streams' retransmissions.
- Any stream that has had a quick batch can be stalled for turning slow, a replacement too, and again after each quick batch. On a link that is slow as a whole no batch is quick, so none stalls twice.
- The rule acts if either the control or the urgent connection is quick.

The three tests that were expected to fail now pass with the same bounds, under the names of their behaviour. A batch must still be 3 s late before it goes elsewhere, which promise 8 allows.
