# E26. A drain just after a move was called blocked for a moment

**Showed.** `started-on-drained.sh` failed now and then, and was [made to wait](loosened-tests.md#the-last-changes). On two hosts, `host drain` of the host that a domain had just come to
exited with 3 in 12 tries of 12: "host `b` has a copy of it already. Mend that, or add a host". Nothing needed mending, and each time the host was drained by itself within 1.5 s.

**Found by** a second reader of the change to that script.

**Cause.** A move is `completed` before its source has ended its copy. The planner waits for a failed move's copy to go (`is_being_cleared`), but not for this one.

**Fix.** For 10 s after a move from a host has completed, a copy that is leaving that host counts as being cleared too.

**Cost.** A source whose libvirtd is down keeps that copy for long. The drain is then called blocked up to 10 s later than before.

**Test.** `e26_a_drain_waits_for_the_last_source_to_end_its_copy`.

**Limits.** A dry run, or `vm migrate` to that source, still says that it has a copy, which is true.

**Second reader.** A leader that took over after the move still said `blocked`. It now allows each host those 10 s from the start of its term (`e26_so_does_a_leader_…`, which fails without that).

Another saw that test fail without it, too.
