# UP1. The agent's stop and libvirtd's restart waited for each other

**Showed.** libvirtd crashed while a package's upgrade was stopping the agent in postcopy. The move, `dpkg` and every `virsh` hung.

**Found by** the third tester of the operator's tools, under systemd.

**Cause.** [TO1](bug-to1-reboot-in-postcopy.md)'s fix ordered the agent after libvirtd. systemd runs a stop before any start that is ordered against it, and this stop needs libvirtd.

**Fix.** The order goes through `decant-libvirt.target`, which has a job only in a shutdown or a boot.
Dropping the order against libvirtd was rejected: without machined nothing else keeps libvirtd up in a shutdown.

**Test.** `libvirtd_can_restart_while_the_agent_stops`, and `ops/stopped-in-postcopy.sh upgrade` under systemd.
