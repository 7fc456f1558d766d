# RQ2. A guest's only disk stayed set aside, and the doctor advised removing it

**Found by** the tester of the record. Both hosts lost power in the pause, before the destination had heard of the commit.

**Cause.** The source puts the files back only on the destination's word that the guest never ran there, and no reboot kept that.

**Fix.** A destination syncs a note of each arrival that brings a disk, UEFI variables or a TPM, and removes it before Finish (`disks/unfinished.rs`). The next agent reports the notes that are left, and the controller tells the source.
The doctor no longer advises removing the files of a move that did not complete.

**Cost.** One more sync of a directory in the pause of such a domain, and `never_ran` in the report.

**Left to the operator.** A destination that loses power after Finish cannot know whether the guest ran.

**Test.** `libvirt/both-lose-power.sh`, alone and with `ran`.
