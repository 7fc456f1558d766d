# FR4. The pool of huge pages counted as room

**Showed.** With a pool of 900 MiB in 2 GiB, a drain put 1,280 MiB of ordinary guests on the host. Once they used their RAM, the kernel killed both.

**Cause.** A host had one number, `capacity_mib`, which `enroll` takes from `MemTotal`.

**Fix.** The agent reports the pool, and what the capacity leaves outside it, afresh in each report. A domain's spec says whether its RAM is all huge pages, so it counts rightly while it arrives too. The planner checks each kind apart, and the doctor shows the split.

**Weighed.** Subtracting the pool in `enroll` mends no host that is enrolled, goes wrong when the pool changes, and leaves no room for the guests that use it.
The agent's own admission still checks only the sum: a source of 0.3.0 marks no domain, so it would refuse every huge one from there. The planner lets such a domain go if it fits either kind.

**Cost.** A domain with only some huge cells counts as ordinary in whole. Sizes of pages are not told apart: QEMU then fails to start, and the guest stays. A pool that a hook grows on demand needs `vm migrate --to`.

**Test.** `huge_pages_are_counted_apart`, `huge_pages_are_no_ordinary_room` and `every_cell_must_have_huge_pages`.
