# L10 (X5). Three ways to lose a domain's definition

**Showed.** A restarted agent undefined a domain that `virsh migrate` had brought meanwhile. A `virsh edit` during precopy was dropped. A cancelled move overwrote the destination's own definition. And a libvirtd that froze in the define kept the definition of a move that failed.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea; also by the reviewer of the proxy.

**Cause.** The destination defined the domain at Prepare, kept no copy of what it replaced, and later undefined by UUID, whoever had written the definition. The source compared its definition only at the start, and a define takes no job.

**Fix.** The destination defines between Finish and Resume, as libvirt's own migration does, so a move that fails any earlier has nothing to undo. It records what it replaces first, and puts that back if the guest never runs.
Both ends record a *stamp* of the definition's file, its inode and time, and remove only that writing of it, and only from a domain that is not active. The source compares again just before the pause, and fails the move. A later edit is kept, and logged.

**Cost.** The define, with libvirt's `fsync`, is now in the pause. With [the bar](bug-l9-source-runs-after-commit.md) and the syncs, an idle domain's reported downtime went from a median of 91 ms to 128, in 16 moves each, side by side at a load of about 150. It was not measured on a quiet machine.
A definition that the destination's libvirt refuses shows only then: the VM stays, and the cause is in the destination's log. The record has two new fields, and old records load.

**Test.** In `checks/findings/libvirt`: `late-undefine.sh`, `redefined.sh precopy` and `pause`, `define-interrupted.sh none` and `own`.

**The last moment.** libvirt has no conditional undefine, so a define between the last look at the stamp and the undefine was accepted and then removed. Under the fallback that moment lasted for as long as the agent did not look.
Now the definition is *locked* first. libvirt writes `NAME.xml.new` and renames it, so a directory of that name makes every define fail, with or without the agent. The engine locks just before Confirm, and the fallback from its start.
That replaced the fallback's defining of a late edit again. A hard link in the draft's place would have kept one define, but not a second.

*Cost:* under the fallback a define is refused ("Is a directory") where it cancelled the move. A power cut can leave the lock until the agent starts, and a rollback in mid-move until it is removed by hand.
*Test:* `redefined.sh confirm`, `fallback-late-edit.sh unseen` and `power-cut`. These and `fallback-faults.sh edit` now also accept a refused define, as `definition-lost.sh` always did, and then want one to work after the move.

**Second reader.** Defined the domain just before Confirm, which was then lost. `late-undefine.sh` now waits for the failed move to be cleared up, and does not count on two seconds for that.

**Second reader.** Of the lock, under the fallback with a copied disk: it was gone after a cancel, a restart of libvirtd, an abort while the agent was dead, a destroy, and a move there and back.
A `desc --config` that had waited for a cancelled move was refused, yet libvirtd showed it unsaved; the docs now say so. The lock came after the move's flags were chosen, so a domain that was first defined between the two would have lost its definition. It now comes first (from the code, with no test).
The adapted scripts still fail on any define that is accepted and lost.
