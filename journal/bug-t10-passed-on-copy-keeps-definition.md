# T10. A passed-on move that copies a disk can leave its source's definition

**Showed.** The proxy passed on a call that copied a local disk, with `--undefinesource`. The source lost power after Finish, before Confirm. After its reboot it kept the definition, though the guest ran on the destination. A `virsh start` there would run a second copy, on the stale disk.

**Found by** a tester who had not written the code.

**Cause.** libvirt writes a definition again, unchanged, while it copies a disk. The passage's record has the stamp from before the call, so the definition passes for an operator's edit. [decant's own moves](state-files-on-arrival.md#a-definition-that-outlived-its-sources-power-cut) had the same bug, and now take the stamp in the pause.

**Not fixed.** A passage has no step at the pause. To compare texts instead could remove the only definition of a domain that has come back and shut down.

**Test.** `checks/findings/proxy/power-cut.py libvirt copied`. With `stream` in place of `libvirt` it passes.
