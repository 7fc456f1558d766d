# GU3. A controller that was down obeys a revoked operator

**Found by** the tester of the guards. A controller missed a revocation, and took the lead while it reached no agent. The revoked operator's drain was stored, and carried out later.

**Cause.** Controllers learnt of lists only from agents, and a leader has caught up once each agent has answered or failed to.

**Fix.** A controller writes a list to etcd before it confirms it, and every 5 s. A new leader reads it before it serves (`controller/revocations.rs`). Each list has its own key and the authority's signature, so followers may write too.
To refuse commands until some agent answers would keep an operator from correcting a fleet's addresses, and that agent might lack the list.

**Cost.** One more read of etcd in a takeover. A controller of f0f1ece6 neither writes nor reads these keys.

**Test.** `fleet/revoked-operator-obeyed.sh`.
