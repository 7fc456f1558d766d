# CL9. After a move there and back, autostart was off, and deleted checkpoints were back

**Found by** an outside test of the proxy's clients.

**Showed.** `virsh migrate --live --p2p` took a domain to b and back. Its autostart on a was off for good. A checkpoint that was deleted on b was listed again, with no bitmap.

**Cause.** The source kept its definition, as asked. It turned the autostart off, and forgot the move. The definition also kept its checkpoints, to which the return only added.

**Fix.** The departure [stays in the ledger](one-owner.md) while the definition does, and the guest's return turns the autostart on again. Before Prepare, a destination forgets the checkpoints of any definition that it has of the domain. The guest brings its own.

**Cost.** If that move then fails, the kept definition has no checkpoints.

**Test.** `owner/kept-definition.sh proxy`, and `owner/checkpoint-stays-deleted.sh`.
