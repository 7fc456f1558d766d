# A discard in postcopy may be ignored

**The problem.** `REGIONS=1 BALLOON=2 checks/findings/pages/soak.sh` fails once a move has postcopy: guests find old contents in pages that they have freed.
[The independent check](independent-check.md) had blamed the setting, but no run had shown that this was the only cause. `BALLOON=1` accepts anything in a page that was not zeroed first,
so no soak judged such pages in a move with postcopy. That includes every move with [compared chunks](compared-chunks.md).

**The cause.** The guest, now on the destination, frees a page that has yet to come. The punch removes at most a stale copy. Then the page comes, with what it held at the pause.
So the discard is ignored. The guest cannot have read zeros in between, since a read would have fetched the page.

**No promise is broken.** The page equals the source's at the pause, and the guest has not written it.

- QEMU ignores every discard of its balloon during its own postcopy, and tells the guest nothing (`virtio_balloon_inhibited`; read, not run). It does so with VFIO too. So no guest can count on the zeros.
- A guest with `init_on_free` does count on zeros, but writes them itself. That write fetches the page first.
- [W6](bug-w6-freed-page-arrives-stale.md) was a bug because the guest could read zeros, and later the old contents.

**How we know.** `BALLOON=3` is as strict as 2, but for a page that the guest frees without having touched it since its move. Each byte of that must be old or zero, and must stay as it was first read.
Runs of 45 s with regions and faults, at a load of 60 to 90:

| build | `BALLOON` | seed | moves completed | pages freed | discards ignored | wrong pages |
| --- | --- | --- | --- | --- | --- | --- |
| 39a7c91 | 2 | 11024 | 109 | 1.7 million | | 930 |
| 39a7c91 | 3 | 11024 | 106 | 1.8 million | 430 | 0 |
| 4c027de0 | 2 | 11024 | 63 | 1.2 million | | 259 |
| 4c027de0 | 3 | 11024 | 80 | 1.8 million | 159 | 0 |
| 4c027de0, with `COMPARED` | 3 | 7351 | 70 | 0.5 million | 36 | 0 |
| 4c027de0, with W6 put back | 3 | 11024 | 105 | 1.7 million | 248 | 6,264 |

**Not built.** `UFFD_FEATURE_EVENT_REMOVE` would tell the destination of a `madvise`, though not of the `fallocate` before it. Each discard would then wait for an agent, even a dead one, to give zeros that no guest may expect.
