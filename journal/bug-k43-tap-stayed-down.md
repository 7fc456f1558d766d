# K43. A tap stayed down after a move under Nova

**Showed.** Once, at a load of over 150, a guest ran on its destination with no network until its tap was raised by hand. See [the OpenStack lab](openstack-lab.md#a-tap-that-stayed-down).

**Cause.** Never traced. decant does not touch an interface's flags. We infer a race between libvirt and Open vSwitch in user space, but did not see it under stock libvirt.

**Test.** None. The lab now raises such taps, as it did once in 20 moves, so its test cannot fail on this.

**Still open.** The next step is to count such taps in moves under stock libvirt.
