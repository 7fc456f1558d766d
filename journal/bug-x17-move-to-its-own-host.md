# X17. A move to the domain's own host hung for a minute

**Showed.** `virsh migrate --p2p` through the proxy, to the host that the domain was on, failed after 60 s and blamed the agent. The guest ran on.

**Found by** a tester of domains as operators use them.

**Cause.** The agent asked itself to prepare, while it held its lock on that VM.

**Fix.** It refuses a destination that has its own name, and says so.

**Cost.** None.

**Test.** `checks/findings/proxy/own-host.py`.

**A tester** of the fix named the own host by name, by address and as `localhost`, without `--p2p`, and for a domain that the engine declines. Each was refused at once, and the domain moved afterwards.
