# TC2. A drain moved a stale second copy over the real one

**Showed.** A former source booted on an old disk, and libvirt's autostart ran the guest there too. Once the real copy was shut off, a drain moved the stale one to its host, and set the newest disk aside.

**Found by** an outside record of moves under faults.

**Cause.** The alarm lasted only while both copies ran.

**Fix.** The store remembers each host on which a domain has run beside another copy. That host takes no copy of it until its own is undefined.
[The autostart itself](bug-old-disk-autostarts-a-guest.md) is still open: the host starts the guest before its agent has asked anyone.

**Test.** `a_domain_that_has_run_twice_is_not_moved_over_its_other_copy`.
