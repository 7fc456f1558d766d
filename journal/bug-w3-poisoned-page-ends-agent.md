# W3. A poisoned page in a RAM file ended the agent

**Showed.** A worker copied the page through its mapping, and the agent died of `SIGBUS`, at every attempt.

**Found by** the reviewer of the page path, in the review of 1d217ea.

**Cause.** The handler knew only `BUS_ADRERR`. A poisoned page gives `BUS_MCEERR_AR`.

**Fix.** It handles that too, and ignores `BUS_MCEERR_AO`, which is only a warning. The VM stays, and the error names a memory error among its causes.

**Cost.** None.

**Test.** `w3_a_poisoned_page_of_a_ram_file_…` in `engine/tests/engine/regions/missing.rs`.

**Second reader.** The test passed without the fix, since [W1](bug-w1-unreadable-page-kills-vm.md)'s search finds the page first, by `pread`. It now also reads that page through the mapping, and without the fix dies of `SIGBUS`.
By hand, a page was poisoned on the source in precopy and in the pause, and on the destination before its first copy and before its last. The engine lived, and with postcopy forbidden the VM stayed each time.
A page that goes bad on the destination after its last copy is not noticed, and is left for the guest to meet.
