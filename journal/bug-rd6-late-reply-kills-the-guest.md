# RD6. A restarted libvirtd killed a guest whose disk was being copied

**Found by** the tester who checked a record of requests against the promises.

**Showed.** In a call that was passed on, a suspend waited for a disk's copy on a slow link, and the source's libvirtd was restarted. It logged "unexpected type returned by QEMU command 'query-migrate-capabilities'", and killed QEMU.

**Cause.** QEMU gives a late reply to whoever has its monitor, and libvirt takes the first reply for its own. In decant's own moves the agent takes the monitor first, to resume the guest.

**Fix.** In a call that copies disks, the source's agent takes the monitor when libvirtd exits, and keeps it until QEMU has answered a later command.
That needs a running agent, which must be quicker than libvirtd's start.

**Test.** `proxy/libvirtd-restarts.py command`. It rests on that race, so only `make findings` runs it.

**Since [one way to move](one-way.md),** no call is passed on, so what was left of this in such a call is gone, with its tests.
