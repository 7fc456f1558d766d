# UP3. A cut that refuses connections passed for a dead agent

**Showed.** A postcopy through the proxy was cut by a blackhole route, or by a firewall that sends resets. The source timed out and failed the call. The destination kept its guest, and finished the move once the cut had ended.

**Found by** the third tester of the operator's tools.

**Cause.** [A6](bug-a6-agent-down-ends-guest.md)'s probe took any quick failure to connect for the source's kernel. The controller's did too.

**Fix.** Only a refusal is an answer, or a shortage on the probing machine.

**Test.** `a_route_that_discards_packets_is_no_answer`; `proxy/refusing-cut.py route`.

**Still open** for resets (`refusing-cut.py reset`). A rule on the source sends the very packet that its kernel sends for a dead agent.

| option | why not |
| --- | --- |
| Take no refusal for an answer | Built and run. `refusing-cut.py reset` passed, and `agent-down-in-postcopy.py` killed a guest whose pages were all there, which is A6 again. |
| Have another process keep the agent's port open | The next agent could not bind it, or would share its callers with that process. |
| Probe a second port | Every fleet's firewall would need it, and a rule for decant's own ports would still pass. |
| Kill the guest when the source is heard again | It loses a VM that could run, only to make an old answer true. |
