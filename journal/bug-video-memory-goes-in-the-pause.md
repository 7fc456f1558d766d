# R7-PG6, R7-PG7, R7-LM6. All used video memory is sent in the pause

**Showed.** An idle guest had once filled its video memory. With 64 MiB at 500 Mbit/s it paused for about 3 s, after a forecast of 10 ms. With 128 MiB at 100 Mbit/s every try failed after a pause of 10 s, and with 256 MiB the state was "too big to send". The dry run passed, and QEMU's stream was never tried.

**Found by** outside tests of pages and of limits.

**Cause,** as read. `Saver::track` only reads the small blocks early. `device_stream::tail` puts each page that is not zero into the device state, which is one message of at most 256 MiB. `fixed_downtime` has no term for its size. Option ROMs go the same way.

**Open.** No fix has been tried yet.

**Test.** `video/full-memory.sh` is expected to fail.
