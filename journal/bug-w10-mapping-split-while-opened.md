# W10. A mapping that changed while a new agent opened it cost the VM

**Showed.** In `pages/soak.sh` with regions, an agent that was killed in postcopy came back and killed its guest: "could not open a file of guest memory: No such file or directory".

**Found by** the pages' soak, as it was run for the fix of [W6](bug-w6-freed-page-arrives-stale.md).

**Cause.** A region's file is opened through `/proc/PID/map_files`, by the addresses of its area. The kernel had split or joined that area since it was listed.

**Fix.** The areas are listed again until the file opens, and the name is looked up only once. For [V1](bug-v1-dimm-unplugged-in-postcopy.md), a region counts as unplugged only if nothing of its file is left at its addresses, and never because it failed to open.

**Cost.** None.

**Test.** `a_region_is_opened_while_its_mapping_is_split_and_joined` in `memory/tests/traps/regions.rs`.

**Second reader.** Read it, and `make page-soak` lost no VM.
With the fix taken out, its test fails.

**A torn listing.** The test later failed by chance: a listing that was read during a split or a join did not show one mapping, and the region was refused. A refusal now counts only if the next listing is the same.
Side by side on 24 threads, the test gave "2 FAIL 1198 ok" before, and "1200 ok" after.
