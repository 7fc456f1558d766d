# FL1. A host's requests within the limits fill an agent

**Found by** the tester of the fleet. 32 bodies of 2 MB, each of many small objects, grew an agent to 700 MiB, and it was `unreachable` meanwhile.

**Cause,** by reading. A parsed `Value` takes a hundred times its text. Since [GU2](bug-gu2-audit-stops.md) the audit trail parsed a host's body too, on the server's two threads. It no longer does beyond 64 KiB. The handler still parses a VM's `settings` so.

**Still open.** `fleet/host-json-fills-agent.sh` is expected to fail.
