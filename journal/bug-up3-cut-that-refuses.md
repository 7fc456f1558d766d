# UP3. A cut that refuses connections passed for a dead agent

**Showed.** A postcopy through the proxy was cut by a blackhole route, or by a firewall that sends resets. The source timed out and failed the call. The destination kept its guest, and finished the move once the cut had ended.

**Found by** the third tester of the operator's tools.

**Cause.** [A6](bug-a6-agent-down-ends-guest.md)'s probe took any quick failure to connect for the source's kernel. The controller's did too.

**Fix.** Only a refusal is an answer, or a shortage on the probing machine.

**Test.** `a_route_that_discards_packets_is_no_answer`; `proxy/refusing-cut.py route`.

**Resets** cannot be told from a dead agent. A rule on the source sends the very packet that its kernel sends for a dead agent.

| option | why not |
| --- | --- |
| Take no refusal for an answer | Built and run. `refusing-cut.py reset` passed, and `agent-down-in-postcopy.py` killed a guest whose pages were all there, which is A6 again. |
| Have another process keep the agent's port open | The next agent could not bind it, or would share its callers with that process. |
| Probe a second port | Every fleet's firewall would need it, and a rule for decant's own ports would still pass. |
| Kill the guest when the source is heard again | It loses a VM that could run, only to make an old answer true. |
| Give the source no timeout | An operator could then not resolve its copy, which only a move in doubt allows, and a source whose QEMU has ended would stop asking after 10 s. |

**Fix.** The fault was not the probe's. Two hosts each ran a timer for one answer, and the source's gave it. The source still times out and holds its copy, but its call stays open (`agent/commands/proxied/doubt.rs`).
It asks the destination twice a second, by the agents' API, since a new session of the engine could displace the one that serves the held copy's pages. If that host has the whole guest, the copy ends and the call succeeds. Any other final word fails it, and so does an operator's.

That also mends a case that a test had demanded: a guest that had all its pages ran behind a cut, and its call failed.

**Cost.** The call to a destination that is lost for good waits for an operator, as the held copy always did. No design has both a deadline and a true answer across a cut.
If the source's QEMU has ended too, there is no copy to resolve, so the call fails after the timeout, and says that the guest may have run on the destination.

**Test.** `proxy/refusing-cut.py reset`, and `proxy/held-copy.py whole` and `stale`, failed before.
