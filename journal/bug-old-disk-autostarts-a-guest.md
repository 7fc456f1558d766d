# R7-TC2. A host on an old disk autostarts a guest that has left it

**Showed.** A host was rolled back to a snapshot from before a move. libvirt's autostart ran the guest there too, and both copies were listed as `TWO COPIES`. libvirt alone does the same.

**Found by** an outside record of moves under faults.

**Cause,** as read. The hook lets a domain start before the agent has asked anyone, and the host's ledger is as old as its disk. [What a drain then did](bug-stale-twin-replaces-the-real-copy.md) is fixed.

**Open.** No fix has been tried yet.

**Test.** `libvirt/old-disk-autostarts.sh` is expected to fail.
