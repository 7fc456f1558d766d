# E15. `virsh` can start a domain on a drained host

**Showed.** In [the independent check](independent-check.md), by hand: `host drain` said that the host may be rebooted, and `virsh start` then worked there.

**Cause.** A cordon is the controller's record. libvirt asks nobody before it starts a domain.

**Fix.** None. libvirt's event takes the host out of `drained` at once, and the domain is moved off. A reboot that is already ordered still kills it.

**Test.** `checks/findings/libvirt/started-on-drained.sh`, which is expected to fail.

**Still open.** Only a hook script in `/etc/libvirt/hooks` can refuse a start. That was not tried: agents would have to be told of cordons, and to keep them on a disk, and a stale one would keep every domain of a host from starting.
