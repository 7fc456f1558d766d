# SO6. A passed-on copy can hang in the pause when the destination's QEMU dies

**Found by** [the soak of a domain's files](files-soak.md), once: seed 585327, move 62.

**Showed.** The destination's QEMU was killed in the pause of a call that was passed on, and copied two disks. The source's libvirtd logged that one copy had failed, and no more. 150 s later its job was still open, and the guest paused.

**Cause.** Not proven. It looks like [SO4](bug-so4-aborted-copy-hangs.md), where libvirt misses the end of one disk's copy. The agent wakes libvirt only after an abort, and here there was none.

**Still open.** No fix was tried, and it has no test. An abort from the agent, once a copy has failed, may end it.
