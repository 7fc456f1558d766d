# W6. A clean page that the balloon freed arrived with its older contents (K12)

**Showed.** The guest freed a page that had been sent, and read zeros there. After the move it read the old contents. It held for shared RAM, and also for private huge pages.

**Found by** the reviewer of the page path, in the review of 1d217ea; also by the audit of known issues.

**Cause.** A punch leaves a clean page's write-protection behind as a marker, so no scan of the guest's page tables sees it.

**Fix.** `memory/src/discards.rs`. On a tmpfs the agent maps each page before it is read, in a mapping that it never touches. A punch unmaps it there, and such a page is dirty.
It maps by `UFFDIO_CONTINUE`, which fills no hole. A private huge page can be mapped by nobody else. But a huge page is freed whole, so on hugetlbfs the agent remembers
one small page of it that did not hold zeros, and reads that at each scan.

**Cost.** For a domain with shared RAM, page tables of 0.2% of what has been sent, which the agent's resident size also counts as shared memory, and a third scan beside the two. With postcopy forbidden that scan is in the pause.
A page that goes to swap after it was sent is sent again. On hugetlbfs a scan reads 4 KiB of each 2 MiB. Not measured.

**Test.** The three `w6_` tests in `engine/tests/engine/regions/missing.rs`, and `make page-soak`.
Three soaks with regions and a balloon made 724 moves and found no wrong page; the first lost a VM to [W10](bug-w10-mapping-split-while-opened.md).
Nor did 206 moves with postcopy forbidden, whose guests expected zeros in every page that they had freed (`BALLOON=2`).

**Second reader.** `make page-soak` was clean: 243 moves, 116 guests and 18 million freed pages. With `DECANT_SABOTAGE=DiskReadsIgnored` its script found 60 wrong pages in 33 moves. Swap was only thought through: it can make a page go again, but not stay stale.
