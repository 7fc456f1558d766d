# DI10. A cancel in a disk's copy crashed the source's QEMU

**Found by** the tester of the disks.

**Showed.** With `--bandwidth 200mbit`, about one cancel in eight ended in SIGSEGV, and the guest was lost. So did any fault that failed the copy's requests.

**Cause.** In QEMU's `block/mirror.c`, `mirror_co_read` waits for room in the job's buffer *before* it counts itself in `in_flight`. A job that has failed waits only until `in_flight` is 0, and frees the buffer.
If the last request wakes the job before it wakes a waiting request, that one then takes its chunks from freed memory. QEMU's default buffer holds all 16 requests of 1 MiB, so none ever waits. decant gave it 40 ms of the link, from 128 KiB to 4 MiB.
QEMU 10.0 alone, with a buffer of 1 MiB at `0x7f474436f000` and its NBD connection cut, traces this and dies:

    mirror_yield_in_flight offset 1966080 in_flight 1
    mirror_iteration_done offset 8126464 bytes 1048576 ret -5
    qemu_vfree ptr 0x7f474436f000

| option | verdict |
| --- | --- |
| 1 MiB, as it was | QEMU alone died within four cuts, in 7 runs of 7. |
| 4 MiB | No crash in 1,000 cuts, but the trace shows requests that wait. |
| Pause or cancel the job before the cut | A cancel takes the same way out, and nobody chooses when a link fails. |
| 16 MiB | No request waits. No crash in 1,000 cuts. But a drain waits for all that is in flight, with the guest frozen: 17 s at 8 Mbit/s. |
| One chunk | No request waits, since the job starts none while the buffer is empty. No crash in 1,000 cuts. It copies 64 KiB in each round trip. |

**Fix.** 16 MiB, or one chunk where a job has under 32 MiB/s.

**Cost.** A drain in the copy can freeze the guest for half a second, where it was 40 ms. A slow move over a long RTT copies its disks more slowly than its bandwidth allows.

**Test.** `a_guest_outlives_cancels_of_its_disks_copy` in `lab/tests/lab/disks/kept.rs`. The first case then passed 500 cancels with one chunk, and 250 with 16 MiB.
