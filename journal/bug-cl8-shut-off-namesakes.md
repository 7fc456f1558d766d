# CL8. `vm unpin` chose among shut-off namesakes

**Found by** the tester of the clients. Of two pinned domains called `web`, the one with the lower UUID lost its pin.

**Cause.** The lookup by name took the first match.

**Fix.** It refuses, and gives the UUIDs.

**Test.** `clients/domain-rules.sh namesakes`.
