# A power cut just after a write emptied an arrived guest's TPM

**Found by** a review of the checks: [the power-loss rig](power-loss.md) set `chattr +S` on swtpm's directory, so it passed on a setting that no real host had.

**Cause.** swtpm replaces its file at each start and each write, and syncs neither the new file nor its name. [TP1](bug-tp1-empty-tpm-state.md) synced only the state that a move brings.

**Fix.** A destination sets that flag on the directory after Prepare, and each later file inherits it. The rig sets nothing. It has not been run since.

**Cost.** Each write of an arrived guest to its TPM waits for the disk.

**Left.** A guest that decant has never moved to its host, and a file system that has no such flag. The README's known issues say what to do.

**Test.** `files/state-copies.py rewritten`.
