# M15. A reboot just before the hook is taken for the hook's

**Showed.** The outsider's `all`, seed 2327552. An operator rebooted a drained host, uncordoned it and began a rollout, all within 2 s. The host was handed over at once, and its hook ended.
A quarter of a second after the handover it was sent three VMs, and then the hook's reboot came. They were still in precopy; any that had been committed would have died.

**Cause.** The controller's call for that host's next report had not yet failed, so the handover rested on a report from before the first reboot, and recorded that boot id. The next report had another, which is all that the rollout waits for.

**Fix.** None was tried. A handover should need a report that was asked for after the host was taken out. So, probably, should `drained`.

**Test.** `known_issue_m15_…` in `fleet/src/state/rollout_tests.rs`.

**Still open.** All of it. After rebooting a host, wait a minute before starting a rollout.
