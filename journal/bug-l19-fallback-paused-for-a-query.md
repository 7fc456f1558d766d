# L19. One failing disk kept a guest paused after libvirt's own migration, and only the log said so

**Showed.** From the code, and then with a relay that makes QEMU refuse the command.

**Found by** reading the code. The reader is not recorded.

**Cause.** Before it resumes an arrived guest, the destination asks QEMU for its disks' sizes ([H3](bug-h3-stale-size-on-fuse.md)). `query-named-block-nodes` reads every disk, and fails if one does. The step was repeated for ever.

**Fix.** The answer only saves a step, so without it the disks are made inactive, and QEMU looks anew as it resumes. If that fails too, or the storage hangs, the migration shows the cause as its `resume_error`.

**Cost.** None.

**Test.** `checks/findings/libvirt/fallback-disks-unknown.sh`.

**Second reader.** Read the fix, and ran its script. Found nothing.
