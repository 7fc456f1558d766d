# CL9. A repeated drain dropped `--unmovable shut-down`

**Showed.** `host drain a`, to wait for a drain under way, was blocked by the pinned domain.

**Found by** the tester of the clients.

**Cause.** The flag had a default, which each request sent.

**Fix.** With no flag, the command asks the controller to keep the drain's own policy. The first fix broke older clients ([CT4](bug-ct4-old-command-cannot-block.md)).

**Test.** `a_repeated_drain_keeps_its_id_and_its_leave_to_shut_down_and_a_new_one_has_neither`.
