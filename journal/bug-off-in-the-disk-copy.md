# R7-CL12. A guest that powers off while QEMU's stream copies its disk can leave its move open

**Showed.** In 9 of 32 tries the call never returned, and an abort did nothing. The domain stayed `leaving` until the source's agent was restarted.

**Found by** an outside test of clients.

**Cause,** as read. The Perform of libvirt 11.3 can miss the domain's end: libvirt alone hung in 1 of 40 tries. decant sees QEMU exit, but then waits with no limit for the job's lock, which the thread in Perform holds.

**Open.** No fix has been tried yet.

**Test.** `proxy/off-in-the-disk-copy.py` is expected to fail.
