# E26. A drain just after a move is called blocked for a moment

**Showed.** `started-on-drained.sh` failed now and then, and was [made to wait](loosened-tests.md#the-last-changes). On two hosts, `host drain` of the host that a domain had just come to
exited with 3 in 12 tries of 12: "host `b` has a copy of it already. Mend that, or add a host". Nothing needed mending, and each time the host was drained by itself within 1.5 s.

**Cause.** A move is `completed` before its source has ended its copy. The planner waits for a failed move's copy to go (`is_being_cleared`), but not for this one.

**Fix.** None was tried. A source whose libvirtd is down keeps that copy for long, and the drain must then still be called blocked.

**Test.** `known_issue_e26_a_drain_waits_for_the_last_source_to_end_its_copy`.

**Still open.** All of it. `--wait-blocked` waits it out, and a rollout bears a blocked host for 30 s. No host is falsely called drained.
