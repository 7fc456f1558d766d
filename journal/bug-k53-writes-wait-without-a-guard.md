# K53. On an old kernel, writes wait if an agent and its guard both die

**Showed.** Without `WP_ASYNC`, a guest in precopy stands still at its next write to a copied page, once its agent and that move's `decant-guard` are both killed or frozen. No page is wrong.

**Found by** the design of [synchronous write-protection](older-kernels.md).

**Cause.** The VMM keeps its userfaultfd for life, so the kernel releases nothing when the other holders die.

**Still open.** The next agent lifts the protection before it does anything else, and systemd starts one in half a second. A second userfaultfd that only the agent and the guard hold would end the case
of two kills, but not of two freezes. It would take an injection for every move, also into VMMs that need none today.

**Test.** `known_issue_k53_…` in `lab/tests/lab/older_kernels.rs`. It requires that a write waits, so a fix fails it, and then that the next agent releases it.
