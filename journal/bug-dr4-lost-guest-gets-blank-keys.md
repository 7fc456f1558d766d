# DR4. A lost guest started on its source with blank UEFI variables and a new TPM

**Found by** an outside review of the design.

**Showed.** The destination lost power in postcopy. The operator defined the saved definition on the source, and started it. `migration show` had said "boot it afresh".

**Cause.** The source had renamed both files, and its start blocker went with the definition. libvirt makes a missing file anew.

**Fix.** The source [bars the guest's UUID](one-owner.md) with or without a definition. `vm resolve --resume --local` puts the files back before it lifts that. `migration show` and [one page](../docs/lost-guests.md) say where they are.

**Cost.** That command, in the place of renaming by hand.

**Test.** `owner/lost-keys.sh`.
