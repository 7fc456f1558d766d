# T10. A passed-on move that copies a disk left its source's definition

**Showed.** The proxy passed on a call that copied a local disk, with `--undefinesource`. The source lost power after Finish, before Confirm. After its reboot it kept the definition, though the guest ran on the destination. A `virsh start` there would run a second copy, on the stale disk.

**Found by** a tester who had not written the code.

**Cause.** libvirt writes a definition again, unchanged, while it copies a disk. The passage's record has the stamp from before the call, so the definition passes for an operator's edit. [decant's own moves](state-files-on-arrival.md#a-definition-that-outlived-its-sources-power-cut) had the same bug, and now take the stamp in the pause.

**Fix.** A passage has no step at the pause. So one that copies disks records a hash of the definition's text, and takes a file with that text for the same definition.
Texts alone could remove the only definition of a domain that has come back and left again. So once the source's QEMU has ended, a rewritten one goes only while the destination runs the guest, and has a definition too if the caller asked for one.

- *Follow the stamp while the job is open.* libvirt writes in the pause, so a slow or dead agent would miss it.
- *Lock the definition for the whole call.* After a failure with the agent down, libvirt could then not save a later block job's result, and would say nothing.

**Test.** `checks/findings/proxy/power-cut.py libvirt copied`, and the same with `only`.
