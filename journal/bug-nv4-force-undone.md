# NV4. A cloud's next step of the downtime undid a forced move

**Showed.** Nova forced a busy server that went by QEMU's stream, while its disk was copied. The move never ended, and Nova has no timeout for one that it takes to be in postcopy.

**Found by** the tester of the clients and connectors.

**Cause.** [TO5](bugs-of-deleted-code.md#what-the-agent-could-not-know)'s fix forces such a move by lifting its downtime limit, and the next limit replaced that.

**Fix.** The proxy remembers the force, and lifts each later limit of that move too.

**Test.** `checks/findings/proxy/forced-stream.py`.
