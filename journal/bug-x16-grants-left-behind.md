# X16. Grants stayed in libvirt for ever

**Showed.** `proxy/soak.py 110203 420` ended with two `decant-grant-ID` definitions left after 144 moves. They harm no guest.

**Found by** [the independent check](independent-check.md).

**Cause.** A source withdraws its grant once. If it dies first, or the destination's libvirtd is away just then, nobody does. Which of these happened was not traced.

**Fix.** Each agent lists its host's grants every 30 minutes, and removes those that the last list had too.

**Cost.** A grant can stay for an hour, or longer if that agent keeps restarting. So a short soak may still count some.

**Test.** `x16_only_a_grant_that_has_outlasted_its_request_is_stale` covers the choice, and `x16_a_sweep_removes_…` the removal, against a scripted libvirtd. On a real one it was run once by hand, with a shorter interval.

**Second reader.** Only read. A grant is defined just before its request and has a name of its own, so none that is in use is in two lists. An operator's domain would need such a name and at most 1 MiB. No test fails if the agent never calls the sweep.
