# K19. A guest that touches a hole on a full tmpfs dies

**Showed.** In 1 of 400 chaos runs, in which root fills the tmpfs with another file. The guest dies whether it is moving or not.

**Cause.** Admission counts every hole, and what other files take at that moment. But a tmpfs has no reservations, so a file that comes later can take the room.

**Fix.** None yet. Refusing a tmpfs that holds other files would not stop a later one, and admission counts the earlier ones already. Allocating every hole would work.
But `cachestat` then counts it as data, so every guest would take its whole size on every host, and each move would read all of it. That was not tried.

**Cost.** None.

**Test.** `known_issue_k19_…` in `agent/tests/agent.rs`, which is expected to fail.

**Still open.** All of it. Keep other files off that tmpfs.
