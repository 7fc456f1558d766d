# K53. On an old kernel, writes wait if an agent and its guard both die

**Showed.** Without `WP_ASYNC`, a guest in precopy stands still at its next write to a copied page, once its agent and that move's `decant-guard` are both killed or frozen. No page is wrong.

**Found by** the design of [synchronous write-protection](older-kernels.md).

**Cause.** The VMM keeps its userfaultfd for life, so the kernel releases nothing when the other holders die.

**Still open.** The next agent lifts the protection before it does anything else, and systemd starts one in half a second.

**A userfaultfd that only the agent and the guard hold** was tried in a prototype outside decant, with synchronous protection on Linux 7.3. A waiting write went on once both holders were killed. It still waited if one or both were only stopped.
And RAM takes one userfaultfd at a time: a second registration failed with `EBUSY`. So a frozen holder would keep the next agent from releasing the writes, which today it can, through the VMM's own.
That would save half a second after two kills, and make a freeze last for good. It was not built.

**A thread inside the VMM** that answers the faults, and marks the pages in memory that the agent shares, was tried in a second prototype. With the outside process stopped, all 16,384 writes went on and were marked, in 13 to 23 µs each against 14 to 43 for that process, on a busy machine.
Without the thread the first write still waited after 20 s. So that design ends K53: the thread dies only with the guest.
But a libvirt domain's QEMU is running already. Today's injection makes system calls there and leaves a descriptor; this would leave decant's code running in every tenant's QEMU for good, and an escaped guest would write its own dirty log. It was not built, for kernels that Debian 13 has left behind.

**Test.** `known_issue_k53_…` in `lab/tests/lab/older_kernels.rs`. It requires that a write waits, so a fix fails it, and then that the next agent releases it.
