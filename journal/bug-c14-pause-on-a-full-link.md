# C14. On a slow link that is full, the handover can time out

**Showed.** `libvirt/source-destroyed.sh` failed in its set-up: on a link of 20 Mbit/s, a forced postcopy ended with "timed out", and the VM stayed after a pause of 1.5 s.
That set-up by itself failed in 6 of 132 moves, and in none of 156 at 1d217ea. So one of the latest fixes caused it.

**Cause.** In four traced failures the device state of 370 kB was getting through all the time, but shared the link with bulk streams that were still emptying their sockets. Its ping timed out after 1 s,
and its second copy was given up at 1.5 s. Those streams most likely held duplicates: since [C1](bug-c1-slow-link-livelock.md), a late acknowledgement ends the wait before the pause while the retransmission is still on its way.
C1's fix stays, since that bug killed guests.

**Fix.** None. Two were tried and dropped: waiting for a second copy that is getting through left 4 failures in 144, and hurrying the ping less left 9.

**Cost.** None.

**Test.** `known_issue_c14_…` in `crates/core/src/source/machine/tests.rs` shows the giving up, and not what fills the link.

**Still open.** All of it. Left to try: before the pause, wait while the streams' sockets are emptying, for a bounded time and not for one odd stream. A `--max-downtime` of some seconds avoids it,
and the scripts of [V1](bug-v1-dimm-unplugged-in-postcopy.md) that need postcopy on such a link ask for that.
