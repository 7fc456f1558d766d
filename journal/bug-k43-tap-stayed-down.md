# K43. A tap stayed down after a move under Nova

**Showed.** About once in 20 moves on a loaded machine, a guest ran on its destination with no network until its tap was raised by hand. See [the OpenStack lab](openstack-lab.md#a-tap-that-stayed-down).

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** Open vSwitch in user space makes a new tap promiscuous by reading its flags and writing them back. If libvirt raises the tap in between, that is undone. With neither decant nor libvirt,
a loop that added a port, made its tap and raised it within 4 ms left 9 taps of 300 down and promiscuous, as in the lab.

**Fix.** Just before it loads the devices, the engine's destination raises each tap that libvirt had raised and that is down, and logs that. If it cannot, the move fails and the guest stays.
The lab no longer raises taps after a move. It does so once after a boot, which has the same race; so has libvirt's own migration, and decant mends neither.

**Cost.** One read of sysfs for each card, in the downtime.

**Test.** `checks/findings/proxy/tap-down.py`. In the next `make openstack` the agent raised one tap in 20 moves, and no connection broke.

**Second reader.** Read the change and ran `tap-down.py`, and found nothing. The OpenStack lab was not run again.
