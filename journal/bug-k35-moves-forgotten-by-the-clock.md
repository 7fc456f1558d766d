# K35. After its clock was set back, an agent forgot its newest moves first

**Showed.** From the code, and then with 64 records that were dated a day ahead: the move that had just ended was the one forgotten.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** `Engine::forget_old` ordered the moves that have ended by the time of day at which they began. A move that a VM's entry still names is kept. So did the records of libvirt's own migrations.

**Fix.** Each record has a `sequence`, one above the highest that its host has. Records of earlier releases have none, and go first, by their time of day.

**Cost.** One more key in a record, which earlier releases ignore.

**Test.** `records::the_oldest_moves_are_forgotten_…` in `engine/tests/engine`, and `k35_…` in `agent/src/domains/fallback/mod.rs`.

**Second reader.** Only read. Earlier releases ignore the key. Moves that one of them recorded after a rollback are forgotten before older ones, but never while an entry names them.
With the fix taken out, both tests fail. No rollback was run.
