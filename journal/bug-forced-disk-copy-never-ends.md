# R7-CL5. A force-complete does not end a disk's copy under QEMU's stream

**Showed.** A guest wrote faster than the link, and Nova started postcopy. The call succeeded. After 90 s the disk had been sent ten times, and no RAM had gone. In that status Nova has no timeout, and refuses an abort.

**Found by** an outside test of clients.

**Cause,** as read. `Session::start_postcopy` only raises the downtime limit. QEMU's migration does not begin until libvirt's mirror is ready, so that limit is never read.

**Open.** No fix has been tried yet.

**Test.** `proxy/forced-disk-copy-never-ends.py` is expected to fail.
