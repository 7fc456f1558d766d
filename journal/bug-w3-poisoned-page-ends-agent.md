# W3. A poisoned page in a RAM file ended the agent

**Showed.** A worker copied the page through its mapping, and the agent died of `SIGBUS`, at every attempt.

**Cause.** The handler knew only `BUS_ADRERR`. A poisoned page gives `BUS_MCEERR_AR`.

**Fix.** It handles that too, and ignores `BUS_MCEERR_AO`, which is only a warning. The VM stays, and the error names a memory error among its causes.

**Cost.** None.

**Test.** `w3_a_poisoned_page_of_a_ram_file_…` in `engine/tests/engine/regions/missing.rs`.

**Second reader.** Read, and found nothing.
