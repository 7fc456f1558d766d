# AN1. A restarted source forgets that its copy is stale

**Found by** the tester of the fix of [FL2](bug-fl2-stale-copy-resumed.md). The destination lost power in postcopy, the source's agent restarted, and `vm resolve --resume --local` ran the older copy.

**Cause.** The source saved its status only at the commit and at the end, so the resume that it had heard of was only in memory.

**Fix.** It saves once more as it publishes that. This is one write to tmpfs, after the pause.

**Test.** `libvirt/source-forgets-the-resume.sh`.
