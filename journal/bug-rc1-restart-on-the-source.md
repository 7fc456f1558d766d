# RC1, UP2. A source started a guest that ran elsewhere

**Found by** two testers. `virsh 'destroy web; start web'` in postcopy booted the stale local disk, and `libvirt-guests` started a held copy's domain after a reboot.

**Cause.** Only the agent's later rename, and the lack of autostart, stood in the way.

**Fix.** [The start blocker](bug-f5-start-on-a-stale-disk.md).

**Test.** `libvirt/lost-with-local-disk.sh restarted` and `domains/power-cut-leaves-source-definition.sh`.
