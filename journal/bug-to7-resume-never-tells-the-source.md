# TO7. `vm resolve --resume` said "resumed" of a copy that had ended, and left a domain that no host could start

**Found by** an outside test of the operator's tools.

**Showed.** A move was in doubt, and its source lost power. The command exited with 0. The destination set its definition aside, and the source's disk stayed renamed.

**Cause.** With no held copy, the controller told only the destination.

**Fix.** It now tells the source too that the guest has stayed, if no copy of it is alive and the destination does not know it to have run. The command says that the guest must be started.

**Cost.** None.

**Test.** `owner/resumed-after-its-end.sh`.
