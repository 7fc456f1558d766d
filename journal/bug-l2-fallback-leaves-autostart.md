# L2. libvirt's own migration left autostart on a drained host

**Showed.** The source's libvirtd died while it waited for Finish, or just after it had ended its QEMU. The host was `drained` with the definition and its autostart link, and its reboot started a second copy.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** Only libvirt removed them, as its last step. The agent discarded a held copy, or saw QEMU gone, and did nothing more.

**Fix.** The source turns autostart off, durably, before Perform, and on again if the VM stays. The entry stays `leaving` until the definition is gone and its directory synced.
libvirt's log of the domain tells a later agent that the migration ended QEMU. When the controller discards a held copy it says whether the VM is whole elsewhere, and then the definition goes within the job.
A definition stays if the domain has come back, or if it was changed; a change during the move cancels the move. A destination that discards its copy puts its own definition back.
If the source's QEMU ends in mid-move, as in a power cut, a file in `/var/lib/libvirt/decant-leaving` remembers the definition. The controller passes on the destination's word, and the source gives the autostart back or removes the definition.

**Cost.** A source that loses power during the move does not start the domain at that boot. Nothing tells the agent when libvirt will hand over, so the link cannot stay until the pause, as it does for the engine.

**Test.** `checks/findings/libvirt/fallback-faults.sh`, with `source-dies`, `after-confirm` and `edit`; `power-cut-after-drained.sh fallback`; `fallback-power-cut.sh`.

**Second reader.** On 1d217ea `after-confirm` leaves the definition on the source, so it does test this. It also failed once under load: libvirt rewrites the definition when it has copied a disk, and an agent that missed that
kept the definition as newer than the move. One with the same text, written before QEMU ended, now goes (`unseen-confirm`). The controller's word to a rebooted source was sent once, even if it never arrived; it is now repeated
(`a_source_that_reboots_in_libvirts_migration_hears_that_the_vm_left_though_it_has_moved_on`).

**Second reader, of the proxy's escort.** If the guest had left and moved on before the agent looked, its absence from the destination gave the source its autostart back (`proxy/left-behind.py onward`, which failed before).
A source that is known to have left now never gets it back.
