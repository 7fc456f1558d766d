# CL5. Of two `vm set` at once, one was lost

**Found by** the tester of the clients. 7 of 100 pairs lost a setting, though both commands exited with 0.

**Cause.** As in [CL3](bug-cl3-set-forgets-never.md), each read all the parameters and wrote them back.

**Fix.** The controller merges the changes, under its lock.

**Test.** `clients/two-sets.sh`.
