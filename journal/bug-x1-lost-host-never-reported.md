# X1. Under the proxy, a host that was lost after the commit was never reported

**Showed.** With the source's QEMU or either host lost in postcopy, the Migrate call never returned, and the destination's copy waited for its pages for ever, holding the disk's lock. The open job also made the proxy refuse to resume or move the domain's next QEMU. K16 is the same bug.

**Found by** the reviewer of the proxy, in the review of 1d217ea; also by the audit of known issues.

**Cause.** The agent gave the proxy's moves no postcopy timeout, on purpose: a call that fails while the guest runs on at the destination makes Nova record the wrong host.

**Fix.** They have one, `proxy_timeout_s`, of 120 s by default. The source's is 10 s longer than the destination's, so by the time that the call fails, a guest that lacked pages is dead. The source does not count while its own agent is down.
A source whose QEMU has ended says so at once, which is C4. The copy that the timeout leaves held is resolved as in [X2](bug-x2-held-copy-needs-controller.md).

**Cost.** A guest in postcopy now dies if its source's agent is down for 120 s, where it used to wait. If the destination has every page and is cut off for longer than the timeout, or its agent is down for that long, the call fails though the guest runs there. It says that it may.

**Test.** `checks/findings/proxy/held-copy.py whole`. `source-copy-dies.py`, `source-host-lost.py` and `destination-host-lost.py` first showed it.

**Second reader.** Ran the three reproductions and `held-copy.py whole`, which passed. By the code, a one-way cut silences both hosts, since only new bytes count. On an old kernel a restarted source gave up long before its destination, which is mended ([C3](bug-c3-uncapped-backoff.md)).

**A destination that was lost as the call began** was reported after 38 s or more: the agent's `virsh` timed out, and libvirt then dialled again. That timeout now fails the call, and is 30 s or `proxy_timeout_s`,
whichever is less; so a login that takes longer fails too. Withdrawing the grant no longer holds up the answer. `proxy/silent-destination.py` shows it.
