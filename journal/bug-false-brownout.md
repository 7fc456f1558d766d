# R7-LM4. The time to define checkpoints is given as the guest's brownout

**Showed.** A guest with 150 checkpoints had read all its memory half a second after it resumed. Its brownout was given as 6 to 15 s, and blamed on a busy host or a slow link.

**Found by** an outside test of limits.

**Cause,** as read. The move ends only after `Call::Settle` has defined each checkpoint again. `postcopy_us` runs to that end, and not to the last page.

**Open.** No fix has been tried yet.

**Test.** `libvirt/false-brownout.sh` is expected to fail.
