# R7-PG4. QEMU's stream lost the request of a guest that was suspended just before

**Found by** an outside test of pages: a read that takes 4 s, `virsh suspend`, and a move at once. The read never returned on the destination.

**Cause.** The source looked for [late requests](big-vm-kinds.md#late-requests) only if the move had made the pause. But a suspend leaves them too, and the stream can send that RAM before the backend writes it.

**Fix.** `Backends::check_working` waits up to 8 s for a stopped guest's late requests, under libvirt's job and before any RAM is read. So nothing has to follow the stream, and it holds for virtiofs too.

**Cost.** One more query as such a move begins, and one before its pause.

**Test.** `backends/requests.sh suspended by-stream`.
