# Limits in one place

Each handler checked its own caller, and limits were added route by route. [GU5](bug-gu5-host-fills-an-agent.md), [GU9](bug-gu9-queue-outlives-caller.md) and [GU10](bug-gu10-long-rack.md) were each a route that had been missed.

Now a row of `routes!` does not compile without its limits: roles, the largest body, and each caller's requests in flight. One layer enforces them, reads the body, and keeps the audit trail. A handler with no row is never called.

| option | why not |
| --- | --- |
| A layer on each handler | The audit trail is outside it, and would read the body first. A handler that is added another way would be open to all. |
| A limit on HTTP/2's streams | It is for a connection, and a caller may have 256. |
| Let a request beyond the limit wait | That is GU9's queue again. Its unread body would also hold up the other streams of its connection. |

The limits are for each certificate. So a host can make an agent hold 64 MiB of bodies on each of its three routes, and several stolen certificates multiply that.
