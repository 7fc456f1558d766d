# V1. Unplugging a DIMM in postcopy killed the VM

**Showed.** The guest gave up a DIMM and ran on. Its agent killed it when the last page had come, or at once if it was restarted.

**Found by** the reviewer of domains under a controller, in the review of 1d217ea.

**Cause.** QEMU had unmapped the region. Unregistering it failed, and so did opening it again.

**Fix.** A region that is no longer mapped needs no unregistering. A new agent gives the pages of such a region to a file that nobody maps.
QEMU may have put another DIMM at the same address, so the first agent notes each region's file. A source, and a destination whose guest has not run, still fail on a missing region.

Nothing barred any other change either, and a vhost-user device that is plugged in would map RAM's files and read pages that are not final. So the destination now holds a job from the resume to the last page (`vmm/src/libvirt/protection.rs`).
libvirt ends a job with its connection. So the agent gives libvirtd its own end of that connection to hold (`virDomainFDAssociate`), and the job outlives the agent with no further process.
The next agent leaves that job alone, and ends it by replacing the descriptors.

**Cost.** A change to a domain in postcopy waits, and fails after 30 s. One more extended attribute, and one more connection. If the agent never comes back, the job lasts until libvirtd or the domain is restarted. A move that an older agent began has none, and its regions are judged by the mappings alone.

**Test.** The two `v1_` tests in `engine/tests/engine/regions/postcopy.rs`, and `checks/findings/domains/unplug-in-postcopy.sh dimm monitor`. For the job, `changed-in-postcopy.sh` and `unprotected-in-postcopy.sh` in `checks/findings/libvirt`.

**The job has two gaps.** No job outlives libvirtd, so none bars a change if that restarts while the agent is down. Nor can one be open between Finish and the resume, since libvirt refuses a resume under a job. And libvirt before 9.0 cannot hold the connection.
A vhost-user disk that was plugged in at either of the first two moments had its backend map the RAM's file.

**Fix, for those.** A change can still get in there, but no device gets the files. The library that is preloaded into an arriving QEMU (`vmm/src/libvirt/align.c`) refuses to send a file's descriptor, or to give it to iommufd, while QEMU's mapping of that file is registered for minor faults.
Nor does it let a vDPA device start.
That holds from before the load until the last page, and it is the kernel's own state, so it needs no record, no agent and no libvirtd. Every other use of RAM goes through QEMU's mapping, and waits for its page.

An outgoing migration that is parked in `setup` makes QEMU refuse every device, and worked by hand on 10.0. It was not taken: libvirt passes no monitor command on before Finish, so a gap would remain, and every move would pay for it in its pause.

**Cost.** To QEMU such a device's backend has failed, so it stays dead until it is plugged in again; the domain's log says so. For as long as that QEMU lives, it reads `/proc/self/smaps` whenever it sends a regular file's descriptor, as when a vhost-user device starts.

**Test.** `v1_no_device_gets_…` in `vmm/tests/attach/preload.rs`, and `plugged-in-postcopy.sh resume` and `libvirtd`, with a real backend.
No real VFIO device was tried.

**Left open at first.** Such a device is dead though `virsh attach-device` has reported success, and a guest that uses it waits. The gaps are shown by `unprotected-in-postcopy.sh resume` and `libvirtd`.
The library knows only these three roads to the files, and a destination of an earlier release has none of this.

**Second reader.** The job makes `unplug-in-postcopy.sh` wait, so that it no longer reached this bug. With `monitor` it unplugs by QEMU's monitor, which no job bars.
The set-up of `changed-in-postcopy.sh` could fail by chance: its precopy filled the link, which then dropped the handover, in 3 of 7 such moves. That was [C14](bug-c14-pause-on-a-full-link.md).

**Third reader.** `changed-in-postcopy.sh` asserts what it did. Its old set-up met a real limit: 1 of 10 such moves timed out on the full link, and the VM stayed. It has that set-up again since C14 was fixed.

**Second reader.** Read the inherited job, and found no way to leave one behind but a rollback in mid-move. `unprotected-in-postcopy.sh` now waits until libvirtd has the job's connection, and not for two seconds.

**Second reader, of the library.** It missed a road: the kernel gives a VDUSE daemon the file behind any address that QEMU names. On Linux 6.12, with a page of a real QEMU's RAM registered by hand, `qemu-storage-daemon` mapped that file.
With the mend it does not, and it still does outside postcopy. The two modes that show the gaps had been removed, and are back.
`save`, `managedsave`, `dump`, an internal snapshot and libvirt's own migration onward were each run in the second gap: each ended once the agent was back, and no guest that was resumed from one found a wrong page.
From reading: the refusal ends before the move does, and libvirt's own postcopy does not register for minor faults.

**Second reader, of the vDPA mend.** Read it, and ran its test and the two modes; no VDUSE device was tried. Each mode showed its gap in 3 runs of 3. The refusal covers a device's reset as well as its start.

## Fixed: the device waits

The library now waits where it refused, until the kernel's mark is gone from QEMU's mapping. That cannot deadlock: the source pushes from the commit on, and the destination reveals the pages once all are final, whether or not the resume has returned.
So the gaps stay, since libvirt allows no job in them, but what gets in costs only time. Restarting the device after the move was weighed; each kind of device would need its own way.

**Cost.** QEMU holds its big lock meanwhile, so its monitor and any vCPU that touches a device wait too, for the rest of the postcopy. They do the same when a device needs a missing page. The job is kept, so that this stays rare.

**Tests.** `a_device_gets_a_ram_file_once_none_of_its_pages_is_hidden`. `plugged-in-postcopy.sh` now demands that the backend which was plugged in either gap gets the RAM after the last page, and not before.
It takes the place of the two modes of `unprotected-in-postcopy.sh` that only showed the gaps. The wait was not tried with a real vDPA or VFIO device.
