# GU5. A host's certificate made any agent run out of memory

**Found by** the tester of the guards. 800 unfinished bodies of 1.9 MB, on four connections, aborted an agent that was limited to 1 GiB.

**Cause.** Connections were limited, and their streams were not.

**Fix.** [Each route has limits](route-limits.md). A host has 32 requests in flight on each route that takes a body.

**Test.** `every_route_bounds_each_callers_requests_in_flight` in `http/src/routes/limits.rs`.
