# LT3. An old definition could start a guest without its UEFI variables

**Found by** the tester of the fixes of a domain's files.

**Showed.** As [DK3](bug-dk3-starts-on-the-templates-variables.md), on a destination that had a definition of the domain before the move.
The fixer found two more ways: that host lost power just after Finish, or someone saved the guest there before it had run, with or without an old definition.

**Cause.** Withdrawing the definition of a move put the earlier one back, and the start blocker was then lowered. A power cut left the one that Finish had written over it. A guest that was saved counted as one that had run.

**Fix.** Before Finish replaces a definition, a record on the disk notes the file of variables (`disks/unwritten_variables.rs`). If that file is unchanged once the move has ended, and the guest is not known to be its source's again, the definition is set aside.
libvirt will not remove one that has snapshots, so it is first replaced by one that cannot start. The definition of a guest that was saved is kept in a file, as one that libvirt refuses is.

**Cost.** Three syncs in the pause of a UEFI domain whose destination has a definition of it. libvirt syncs that definition there already.

**Test.** `libvirt/unresumed-variables.sh` with `defined`, `defined snapshot`, `defined power-cut` and `saved`.

**Two leads of the same kind** were run, each with the destination's agent dead after Finish, and lost nothing.
A guest that is saved by `virsh managedsave` before a reboot loses its definition with `/run`. But its source is held, and with the source's definition the image was restored and the guest read its disk right.
A guest that is migrated on has no checkpoints, as after any `virsh migrate`. Its source keeps them, and the move says so.
