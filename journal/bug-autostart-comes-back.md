# RC2. A move turned autostart on again after a tenant had turned it off

**Found by** an outside test of the whole cluster. `virsh autostart --disable` on the destination, in postcopy, exited with 0. Autostart was on once the move had completed.

**Cause.** The destination set the flag last, so that a reboot in postcopy would start no second copy. Until then there was nothing to turn off.

**Fix.** The flag is set before the resume, and its link goes by way of `/run` (`destination/autostart.rs`). libvirt follows that as it restarts, a tenant's command removes it, and a boot finds that it leads nowhere. The move's end makes the link direct, if it is still there.

To set the flag before the job ends was the first idea. But libvirt's call needs a job of its own, and a release that finds nothing to change need not wait for one.

**Cost.** Three calls to libvirt in the pause of a domain that has autostart, with no sync. A guest that someone resumes by hand, with no agent, still gets its autostart last.

**Test.** `libvirt/autostart-in-postcopy.sh`, with `disable`, `restart` and `power-cut`.
