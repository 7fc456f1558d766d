# K36. The fallback's limits, and resolving its held copy, had never run

**Showed.** The docs admitted it. Under test, a stall was counted from before Prepare, and a discard left autostart on ([L2](bug-l2-fallback-leaves-autostart.md)).

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** The limits were mixed with calls to libvirtd and the real clock.

**Fix.** They are in `agent/src/domains/fallback/progress.rs`, which takes the time as an argument.

**Cost.** None.

**Test.** `progress::tests` for the limits. `checks/findings/libvirt/fallback-faults.sh` has the controller resume a held copy (`lost-finish`) and discard one (`lost-reply`), and an operator resume one (`operator`).

**Second reader.** Read the limits and their tests, reran the scripts, and found nothing.
