# A7. TCP's backoff after a cut counted towards the postcopy timeout

**Found by** the audit of what the documents admitted.

**Showed.** With `TCP_RTO_MAX_MS` refused, as before Linux 6.15, a source was cut off for 38 s under a timeout of 40 s. Then its open connections worked again, but no new one, nor the controller's. The VM was lost.

**Cause.** The source's TCP would next have tried 63 s after the cut began. The destination heard only bytes, so it could not tell that wait from the cut.

**Fix.** After 2 s of silence the destination turns on TCP's keepalive, which has no backoff, and which the source's kernel answers. When answers come again, the count stands still for as long as the move has been idle, up to 120 s, or until they stop.
No backoff is longer. A kernel that answered throughout excuses nothing, so a source that is silent for another reason is given up as before.

**Cost.** A probe a second on each idle connection, after such a silence. The guest still waits out the backoff.

**Test.** `outsider/backoff-after-a-cut.py`, which loses the VM without the fix, and `tcps_backoff_after_a_cut_…` in `core/src/destination/machine/tests.rs`. The simulator's TCP has no keepalive.

**Still open.** Linux sends no keepalive on a socket that holds unacknowledged data. So the backoff still counts if only such connections survive, and the destination's kernel is old too.
The same script shows that with `busy`, which leaves the bulk streams cut for good, and is expected to fail.
