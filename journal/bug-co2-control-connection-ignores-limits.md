# CO2. Pages on the control connection ignored every bandwidth limit

**Found by** the tester of the core. A move that had lost all its other connections sent 990 Mbit/s under a limit of 40.

**Cause.** A worker skipped the link's scheduler for that connection, lest pings queue behind its frame. But a frame that waits for its turn is not in the socket yet, so they never did.

**Fix.** The exception is gone. Such frames now also obey a reservation, the order of moves and pacing.

**Test.** `outsider/bandwidth-on-the-control-connection.py`, also with `host`: 41 and 42 Mbit/s.
