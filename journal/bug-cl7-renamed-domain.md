# CL7. A renamed domain was moved though it was pinned

**Found by** the tester of the clients. It was pinned by the old name that `vm rules` still showed.

**Cause.** The rules were stored under its UUID, but the planner was told of the old name.

**Fix.** Rules that are found by an old name or a UUID take the name of the copy that runs.

**Test.** `clients/domain-rules.sh renamed`.
