# DR4, on the destination. A lost guest started with the template's UEFI variables

**Found by** a review of the design, and shown with a cut of the destination's power just after Finish. The operator discarded the held copy, defined the guest on the destination, and started it. Its file of variables was the one that Prepare had made.

**Cause.** QEMU writes the guest's variables only after Finish. The ledger noted that they were missing only if the host had had a definition before. The remedy was to take that definition away, which did nothing against the next one.

**Fix.** The entry that precedes Finish lists the variables' files in every such move. While one is as Prepare left it, the domain has [the mark](one-owner.md) that refuses any start but a migration, with or without a definition.
It goes once the file is replaced or removed, the guest is known to be elsewhere, or an operator says `vm resolve --resume --local`. The step that set the definition aside is gone.
The files are synced after Prepare, or a power cut could change them, and they would pass for written.

The agent could have written the variables itself before Finish. But a file may be qcow2, and one that the hosts share unawares must not be written while the source can still resume.

**Cost.** One sync before the copy, and one fewer in the pause for a host that had a definition. A guest that was saved in that instant is restored only after the operator's word.

**Test.** `libvirt/unresumed-variables.sh`, above all with `power-cut discard`.

## LT3's script

`unresumed-variables.sh defined snapshot` ended with "b's agent does not end the move". That was the script's fault: the agent ended the move within a second. The script waited for the start blocker to go.
libvirt keeps a definition that has a snapshot, and since [SO7](bug-so7-resumed-source-leaves-a-copy.md) such a definition stays blocked until its move has a verdict. The script now waits for the move's end itself, and `make test` runs that case.
