# SO5. A passed-on call with `--undefinesource` can leave the source's definition

**Found by** [the soak of a domain's files](files-soak.md), in six of eight seeds, as in moves 58 and 59 of seed 436008. No run at 8e31ca30 had it.

**Showed.** A call that copied two local disks succeeded, with no fault. Its source set those disks aside, but logged "keeping a definition that is newer than the move".
The caller then made blank images there for a move back, which failed. `virsh start` on that host then booted the guest on them.

**Cause.** [RC4](bug-rc4-definition-not-synced.md)'s fix left the removal to the agent. libvirt writes the definition again when a mirror ends, and the agent accepted that only if it had seen the guest on the destination. It does not look after a move that libvirt has confirmed.

**Fix.** That confirmation counts too.

**Test.** The last move of `proxy/unkept-definition.py`.
