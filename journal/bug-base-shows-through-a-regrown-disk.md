# R7-SK10. A base showed through a flattened disk that had shrunk and grown again

**Found by** [the soak of seeds](seeds-soak.md#the-busy-soak).

**How it showed.** Only a domain's definition listed its overlay's base. A move flattened the disk. The tenant shrank it by `virsh blockresize`, and grew it again, and the guest read zeros in the new part.
After its next start it read the base's data there. That was so in 4 of 4 runs, and in none of 4 with no move.

**Cause.** The destination's QEMU runs the flat copy with no base, so it leaves the new clusters unallocated. The definition still listed the base.
[The move writes all of the disk's zeros](bug-base-shows-through-at-a-restart.md) for that reason, but cannot write those of a later resize.

**Fix.** After Prepare the destination knows which copies QEMU has opened on nothing. It takes their `<backingStore>` out of the definition that arrives, so the next start gets the chain that the guest runs on.
If no definition goes along, and the destination's own lists a base for such a copy, the move is refused, as it already was under QEMU's stream. The zeros are still written, since a lost guest may be given its source's definition.

**Cost.** That one element of a definition changes in a move. A dry run does not show the refusal.

**Test.** `files/regrown-over-a-base.py`, and `a_definition_loses_the_chain_of_a_flat_copy_alone_and_one_that_stays_is_refused`.
