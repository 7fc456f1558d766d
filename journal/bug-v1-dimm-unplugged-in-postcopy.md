# V1. Unplugging a DIMM in postcopy killed the VM

**Showed.** The guest gave up a DIMM and ran on. Its agent killed it when the last page had come, or at once if it was restarted.

**Cause.** QEMU had unmapped the region. Unregistering it failed, and so did opening it again.

**Fix.** A region that is no longer mapped needs no unregistering. A new agent gives the pages of such a region to a file that nobody maps.
QEMU may have put another DIMM at the same address, so the first agent notes each region's file. A source, and a destination whose guest has not run, still fail on a missing region.

Nothing barred any other change either, and a vhost-user device that is plugged in would map RAM's files and read pages that are not final. So the destination now holds a job from the resume to the last page (`vmm/src/libvirt/protection.rs`).
libvirt ends a job with its connection. So the agent gives libvirtd its own end of that connection to hold (`virDomainFDAssociate`), and the job outlives the agent with no further process.
The next agent leaves that job alone, and ends it by replacing the descriptors.

**Cost.** A change to a domain in postcopy waits, and fails after 30 s. One more extended attribute, and one more connection. If the agent never comes back, the job lasts until libvirtd or the domain is restarted. A move that an older agent began has none, and its regions are judged by the mappings alone.

**Test.** The two `v1_` tests in `engine/tests/engine/regions/postcopy.rs`, and `checks/findings/domains/unplug-in-postcopy.sh dimm monitor`. For the job, `changed-in-postcopy.sh` and `unprotected-in-postcopy.sh` in `checks/findings/libvirt`.

**Still open.** No job outlives libvirtd, so none bars a change if that restarts while the agent is down: `unprotected-in-postcopy.sh libvirtd`. Nor can one be open between Finish and the resume, since libvirt refuses a resume under a job: `unprotected-in-postcopy.sh resume`.
libvirt before 9.0 cannot hold the connection.

QEMU itself refuses devices only during an outgoing migration. One that never leaves `setup` reads no page, and two were tried by hand, on QEMU 10.0. One whose TLS handshake gets no answer hangs the monitor.
One that connects to a chardev of QEMU's own, whose backlog three more chardevs have filled, works: devices were refused across a restart of libvirtd, the guest could be resumed, and `migrate_cancel` ended it.
That could close the first gap, and is left to try. It is not in use, since its connect outlives the cancel and ends in "Illegal migration status", and every move by the engine would take that path.

**Second reader.** The job makes `unplug-in-postcopy.sh` wait, so that it no longer reached this bug. With `monitor` it unplugs by QEMU's monitor, which no job bars.
The set-up of `changed-in-postcopy.sh` could fail by chance: its precopy filled the link, which then dropped the handover, in 3 of 7 such moves. That was [C14](bug-c14-pause-on-a-full-link.md).

**Third reader.** `changed-in-postcopy.sh` asserts what it did. Its old set-up met a real limit, which remains: 1 of 10 such moves timed out on the full link, and the VM stayed.

**Second reader.** Read the inherited job, and found no way to leave one behind but a rollback in mid-move. `unprotected-in-postcopy.sh` now waits until libvirtd has the job's connection, and not for two seconds.
