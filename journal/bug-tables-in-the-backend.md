# XA2. A backend's qcow2 over NBD, or its VDI file, loses the guest's writes in a move

**Showed.** Each host's qemu-storage-daemon served one shared image. After the move the guest read zeros where it had flushed data.

**Found by** an outside test of the fixes of arrivals and backends.

**Cause.** The check of a backend looks only at its local files, and only for four formats that are known to be unsafe. The destination's daemon keeps the image's old tables.

**Fix.** None has been tried. The check should pass only a backend that is known to be sound.

**Test.** `backends/tables-in-the-backend.sh`, which is expected to fail.
