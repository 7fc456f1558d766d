# A5. A paused postcopy's timeout began again with each leader

**Showed.** By reading: while leaders kept changing, a guest whose source was dead waited for ever.

**Found by** a review of what the documents admitted.

**Cause.** The count was only in the leader's memory.

**Fix.** The count is stored with the move, every 2 s. A new leader still gives the source 2 s to be heard. The destination's own count is another matter: it is its agent's. See [the design](what-the-store-knows.md).

**Test.** `the_timeout_goes_on_across_leaders_…` in `fleet/src/state/paused_postcopy/tests.rs`.

**Still open.** While no controller leads, a guest whose source is dead waits: `outsider/dead-source-without-a-leader.py`. Its destination then hears neither the source nor a controller, which is just what one hears whose own link is down while both hosts live.
So no rule of the destination's can end the first guest and spare the second, which `a_source_that_the_controller_hears_is_waited_for_past_the_timeout` demands. The wait ends once a controller leads again.

**Tried.** A build in which each destination counts for itself, as it does under the proxy, ended that guest after 7 s. But it also killed a guest whose destination was only cut off from everyone for 13 s, with a timeout of 2 s, and which lives today. So it was not kept.

**What would end it** is a second witness in the controller's place: another host's agent that probes the source's machine for the destination. The evidence would then be as strong as today's.
That was worked out, and not built. An agent knows no host but its move's peer, so each order would have to name witnesses, and each agent would have to probe an address at a peer's word. A fleet of two hosts has none.
The gain is only that a guest which is lost already is called so sooner, while no controller runs that could start it again.
