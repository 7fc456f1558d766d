# TO1. An orderly reboot killed the source's QEMU in postcopy

**Showed.** The agent held the shutdown up, to finish its move. systemd stopped QEMU's scope meanwhile, and the VM was lost.

**Found by** the second tester of the operator's tools, under systemd.

**Cause.** The agent's unit was not ordered against libvirt's.

**Fix.** It is after libvirtd, `libvirt-guests` and `virt-guest-shutdown.target`, so it stops before them. It wants that target too, which is not active where `libvirt-guests` is disabled.

**Test.** `a_shutdown_stops_the_agent_before_libvirt_and_its_guests`, and `ops/stopped-in-postcopy.sh reboot` under systemd.
