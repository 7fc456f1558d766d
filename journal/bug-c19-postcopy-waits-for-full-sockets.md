# C19. Postcopy waited for all that the sockets of slow streams held

**Showed.** In the outsider's `crawl`, seed 9856669, a postcopy took 9.9 s while all its streams, and new ones too, were slowed to 1 Mbit/s. Its records were not kept, and the seed did not show it again.
`outsider/c19-full-sockets.py` has the same fault, and 3 of its 80 postcopies took 8.8 to 11.8 s. In one that was traced, the control connection had sent every page that was left within a second.
It then idled for over 5 s, while four sockets held 1.2 MB. No page was wrong.

**Cause.** [C17](bug-c17-slow-streams-in-the-pause.md)'s, whose fix covered only a pause with postcopy forbidden. Each late acknowledgement restarts a stream's timeout, and lengthens it to 3 s.
So a stream that delivered a batch now and then never stalled, and the batches that its socket had taken while it was quick went nowhere else. At 1 Mbit/s, 1.2 MB take 10 s.

**Fix.** After the pause, a stream stalls if its oldest batch was sent over 3 s ago. Each does so only once, and no replacement does, since the whole link may be slow.
Nor does any while the control connection's latest batch took 0.3 s or more.

**Cost.** On a link so slow that a batch takes 3 s, what the sockets hold may be sent twice, once in a session.

**Test.** `core/src/source/pool/tests.rs`: `c19_postcopy_does_not_wait_for_all_that_the_socket_of_a_slow_stream_holds`. With the fix, the longest of the script's 80 postcopies took 6.0 s.

**Limits.** A timeout of 3 s can still pass twice: before the other connections take over, and for the last batches. A replacement that was quick, and turns slow in a second fault, is still waited for.
