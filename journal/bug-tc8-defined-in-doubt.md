# TC8, TC9. A lost guest started on older keys, and two guests died in doubt

**Found by** [an outside record of moves under faults](soaks-at-075b75e9.md), whose logs were not kept. Both were brought about again, and neither was decant's doing. The search found a real bug beside them.

## TC8: the load had copied the source's keys over the destination's

The load defines a stopped guest in only one place, its steps for a lost guest. Those always copied the source's renamed variables and TPM state to the host where the guest had last run. [The manual](../docs/lost-guests.md) says so only for a guest that never ran there.

An ordered run let the guest write in postcopy, and then cut the power of both hosts:

| steps after the boot | runs | the guest finds |
| --- | --- | --- |
| The load's | 2 | Older values in the cells that it had written on the destination, and none on its disks. That is what the record had. |
| The manual's | 2 | All its writes |

The manual now ties that copy to the destination's refusal, since `migration show` may not have heard of a run.

## TC9: the guests had been resumed on the destination

The checker takes a guest to have run where it has printed a line. Two more runs of the load, of 420 and 600 s with 124 moves that ended, had one such death each: after a power cut, and after an empty disk. In both the destination had reported the resume, in the same tenth of a second as its fault, and the guest had yet to print.
The controller then discards the held copy, which is right: that guest may have written to a shared disk. With no such report the copy stays held, and an operator can resume it.

## The real bug: a destination in doubt started a guest that was defined again

**Showed.** A destination lost power after Finish, before it had resumed the guest. It came back with the disks' copies under their own names, and no definition. `virsh define` and `virsh start` then ran the guest there, on its files as of the pause, while its source held it or ran it on.

**Cause.** The start blocker goes with the definition, and a new definition was taken for an operator's verdict. A doubt with only disks ended by itself. And the verdict that the guest was elsewhere left the copies in place.

**Fix.** A doubt that has brought files lasts until its verdict. With no definition it is [marked](one-owner.md), unless the ledger says that this host may have run the guest: the source then does not resume it, and a cloud must be able to start it here. To take that word back is now synced too. The verdict "elsewhere" sets the copies aside.

**Cost.** If both hosts lose power between Finish and the resume, the destination needs `vm resolve --discard` before it starts the guest. A move that brings files syncs one more directory in its set-up.

**Test.** `owner/defined-in-doubt.sh disk` and `keys` failed before. `ran` and `empty` passed, and hold TC8's and TC9's promises. The model of recovery lets anyone define the guest on such a destination. It then found that a fleeting definition was withdrawn, and the blocker with it, before the mark was made.

**Not tried.** A power cut in the few milliseconds in which the variables are written may leave a new time on old contents. They would then pass for written, once an operator has discarded the source's copy.

**What that fix broke.** A doubt about copied disks now lasts until its verdict, and the verdict for this host forgot the copies. So if an operator started the guest on its source instead, its next move here was refused. The ledger now keeps them. `a_power_cut_just_after_the_resume_loses_no_write_and_bars_no_later_move` showed it.
