# H16. A `state_dir` that was copied during a launch, and put back, made the agent kill the VM

**Showed.** The copy had the VMM's identity and no entry. Put back at any later time, it made the agent take a running VM for a launch that never finished (`fleet/h16-restored-from-a-launch.sh`).

**Found by** a tester of operations.

**Cause.** The entry, and [the note that there had been one](bug-h9-recovery-kills-running-vms.md), were both in `state_dir`, and went back together.

**Fix.** [The RAM file's mark](bug-h15-both-directories-gone.md) is such a note too. It is set after each save of the entry, and removed before the entry is. The agent now refuses to start, names the process and kills nothing, as for [any lost entry](bug-h13-small-things-in-recovery.md).
A live VMM that had lost both its entry and its RAM file was killed too, and no longer is.

**Cost.** One more system call for each save. An earlier release leaves the mark, so if its agent dies while it removes a copy, and the next is of this release, that process must be ended by hand.
A VM that an earlier release launched has no mark until an agent of this one has started.

**Test.** `life::h16_…`. Both of those that end in `is_not_killed` fail without the fix.

**A tester** of the fix reran its scripts and H9's, and [killed agents amid launches and removals](bug-h15-both-directories-gone.md). No mark that was left behind kept an agent from starting; the case under Cost was not hit.
