# R7-SK10. A base shows through a flattened disk that has shrunk and grown again

**Found by** [the soak of seeds](seeds-soak.md#the-busy-soak). Open.

**How it shows.** Only a domain's definition lists its overlay's base. A move flattens the disk. The tenant shrinks it by `virsh blockresize`, and grows it again, and the guest reads zeros in the new part.
After its next start it reads the base's data there. That was so in 4 of 4 runs, and in none of 4 with no move.

**Cause,** as read. The destination's QEMU runs the flat copy with no base, so it leaves the new clusters unallocated. The definition still lists the base.
[The move writes all of the disk's zeros](bug-base-shows-through-at-a-restart.md) for that reason, but cannot write those of a later resize.

**Fix.** None has been tried. The move could take the base out of the definition, or refuse.

**Test.** `files/regrown-over-a-base.py`, which is expected to fail.
