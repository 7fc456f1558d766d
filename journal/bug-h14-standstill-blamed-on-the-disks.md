# H14. A standstill of the agent was blamed on the guest's disks

**Showed.** By reading, in the search for [a move that failed on its disk](flaky-tests.md#a-move-that-failed-on-its-disk). If the source's agent stood still for 10 s during a drain of the disks,
the move failed with "the guest's disk I/O did not finish in 10s; check the storage". The guest stayed.

**Found by** whoever traced that failed move, by reading. Their role is not recorded.

**Cause.** The idle timeout counts only the time for which this host was awake. The disks' timeout counted the clock's.

**Fix.** It now counts as the idle timeout does. A move outlives a standstill of both hosts, and after one of the source alone it fails for the true reason.

**Cost.** On a host that is too starved to tick five times a second, a hung disk is reported later.

**Test.** `h14_the_time_for_which_the_agent_stood_still_is_not_charged_to_the_disks`, which fails without the fix.

**Second reader.** Saw the test fail without the fix, and ran the engine's test of a hung disk. By reading, each tick adds to the wait, so a hung disk is always reported.
