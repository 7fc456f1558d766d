# Standby threads for a committed move's connections

**Problem.** Each connection needs a thread on its destination. A postcopy that lost all its connections while that host could start no thread waited until it could ([Y5](bug-y5-thread-cannot-start.md)).

| option | why, or why not |
| --- | --- |
| Keep the threads of a move's lost connections for its replacements | Not built. A connection that is cut, and not reset, frees none. And a caller names its move only after a handshake, which needs a thread itself. |
| Serve connections from one poller | Not built. It ends the whole kind, but rewrites the page path. |
| **Eight threads for the host, started when its port opens** | A caller that finds no thread takes one. A move can finish on one connection, and precopy may not keep such a thread. |

**Limit.** Connections that are stuck, or strangers that say nothing, can hold all eight. The guest then waits, as before, and a dropped caller still counts as hearing the source.

**Tests.** Two of `engine/tests/engine/threads.rs` were expected to fail, and now pass.
