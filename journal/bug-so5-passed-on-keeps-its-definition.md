# SO5. A passed-on call with `--undefinesource` can leave the source's definition

**Found by** [the soak of a domain's files](files-soak.md), in six of eight seeds, as in moves 58 and 59 of seed 436008. No run at 8e31ca30 had it.

**Showed.** A call that copied two local disks succeeded, with no fault. Its source set those disks aside, but logged "keeping a definition that is newer than the move".
The caller then made blank images there for a move back, which failed. `virsh start` on that host then booted the guest on them.

**Cause.** Not traced. The definition's file was written during the move, as libvirt does when a mirror ends, and the source seems to have taken that for an operator's edit.

**Open,** with no test but the soak.
