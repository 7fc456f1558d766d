# R7-PG5. A device state of over 64 MiB is cut off

**Showed.** A guest with virtio video had three frame buffers for a 4K screen. Each try paused it for 10 s, and failed. QEMU's stream moves it.

**Found by** an outside test of pages.

**Cause,** as read. `take_file` in `carrier/saver.rs` reads at most the attach protocol's `MAX_STATE_BYTES`, 64 MiB, so that the engine can see that it is too much. The engine's constant of that name is 256 MiB. So the cut state is sent as whole, and the destination's QEMU waits for the rest.

**Open.** No fix has been tried yet.

**Test.** `video/big-screen.sh` is expected to fail.
