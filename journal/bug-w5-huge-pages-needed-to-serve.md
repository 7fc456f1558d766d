# W5. Serving a ballooned hugetlbfs guest needed free huge pages

**Showed.** With the pool empty, one read of a freed private page stopped every page, and the VM was lost with the MTU for a cause. Shared huge pages with a hole could not even be opened.

**Found by** the reviewer of the page path, in the review of 1d217ea.

**Cause.** Reading a freed private page allocates one, and one failed read was final. Mapping a shared file reserved a page for each hole.

**Fix.** The agent maps with `MAP_NORESERVE`. A private huge page that cannot be read, and has no entry or only a marker, is zeros.
After the commit any other read that fails is repeated while the VMM lives, up to the postcopy timeout. Then the source says that its pages are gone, and why.
A new agent that lacks the memory or the descriptors to open a guest's RAM fails to start, and its supervisor tries again. It used to kill that guest.

**Cost.** While such a shortage lasts, the host has no agent.

**Test.** The four `w5_` tests in `engine/tests/engine/regions/missing.rs`, and one in `postcopy.rs` beside it.

**Second reader.** The giving up had no test. With a page that stays unreadable, both hosts end the move and name that cause: `w5_a_read_that_fails_for_good_…`.
