# FL1. A host's requests within the limits fill an agent

**Found by** the tester of the fleet. 32 bodies of 2 MB, each of many small objects, grew an agent to 700 MiB, and it was `unreachable` meanwhile.

**Cause.** A parsed `Value` takes a hundred times its text. Since [GU2](bug-gu2-audit-stops.md) the audit trail parsed a host's body too, on the server's two threads. It no longer does beyond 64 KiB. The handler still parses a VM's `settings` so.

**Fix.** The layer that bounds a body's bytes also counts a host's objects, arrays and items, and refuses one that would take over 4 MiB once parsed. A limit on `settings` alone would miss the next field of that kind.

**Test.** `a_hosts_body_is_refused_if_it_would_be_far_larger_once_parsed`, and `fleet/host-json-fills-agent.sh`.
