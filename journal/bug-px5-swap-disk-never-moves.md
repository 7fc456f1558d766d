# PX5. A server with swap or an ephemeral disk never moved

**Found by** the tester of the proxy.

**Showed.** Nova's block migration was refused, since `_base/swap_16` "has other contents here".

**Cause.** Each host makes that file itself, with its own UUID in it. The guest reads from it, so the refusal was right for a copy of the overlay alone.

**Fix.** Such a disk is copied whole, into a new file with no backing file (`disks/flattening.rs`). The engine still copies the others' overlays alone. QEMU's stream has one manner for all disks. A call that is passed on is refused as before.

**Test.** `libvirt/copy-over-data.sh inc other-base`.
