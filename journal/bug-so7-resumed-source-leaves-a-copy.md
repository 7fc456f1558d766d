# SO7. A destination can start its older copy after the source's was resumed

**Found by** [the soak of a domain's files](files-soak.md): seed 867327, move 14. 97772a54 has it too.

**Showed.** The destination's agent and QEMU were killed just after Finish, so the move was in doubt. The operator resumed the source's copy, which wrote on. `virsh start` on the destination then ran the guest on its older local disk.

**Cause.** A destination in doubt keeps the definition, since its disks may be the newest. Nothing tells it how the operator has decided.

**Still open.** One fix was built and run: such a destination set the definition aside. That ended this bug, and brought back [AR3](bug-ar3-no-definition-in-doubt.md): once the source's copy was discarded, no host had a definition.
To end both, the destination must refuse starts until it has heard the operator's verdict, from the source or on its own host. That was not built.

**Test.** `libvirt/resumed-source-leaves-a-copy.sh` is expected to fail.
