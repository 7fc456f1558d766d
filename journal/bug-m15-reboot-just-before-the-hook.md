# M15. A reboot just before the hook was taken for the hook's

**Showed.** The outsider's `all`, seed 2327552. An operator rebooted a drained host, uncordoned it and began a rollout, all within 2 s. The host was handed over at once, and its hook ended.
A quarter of a second after the handover it was sent three VMs, and then the hook's reboot came. They were still in precopy; any that had been committed would have died.

**Found by** [the independent check](independent-check.md).

**Cause.** The controller's call for that host's next report had not yet failed, so the handover rested on a report from before the first reboot, and recorded that boot id. The next report had another, which is all that the rollout waits for.

**Fix.** A handover is recorded only on a report that was asked for once the host was found drained. When the store has it, the host is asked again, and only then is the hook started or `patching` shown.
If the host has meanwhile rebooted, fallen silent or got a guest, or the rollout was paused, it goes back to `draining`.
Asking had a fault of its own. It waited for a report with a later clock than the agent's answer, but a reboot sets that clock back, so the old report passed. A clock that has gone back now makes the host unreachable until it is heard afresh.

`drained` is unchanged. It records no boot, and a reboot brings back no VM of decant's. A domain that starts by itself is within [E15's limits](bug-e15-cordon-does-not-bind-virsh.md).

**Cost.** Two round trips to the agent for each handover. The store's records are the same.

**Test.** `m15_…` in `fleet/src/state/rollout_tests.rs`, and in `fleet/tests/fake_agents.rs` for the clock. The outsider's `all` and `rollouts` then held on that seed, once each, but a seed does not fix the timing.

**Left open then, and since fixed: see [when a host returns](when-a-host-returns.md).** A reboot by something else, from that last report until the patch's own reboot, passes for the patch's (`known_issue_m15_…`). It does harm only if the hook still ends with 0, or its leader changes, or the operator says `done`, while the real reboot is yet to come.
The controller sees just the same of a hook that reboots its host and waits for it. Demanding a reboot after the hook's end would fail every such hook, and any whose end is heard late. So that was not done.

**Second reader.** An undone handover left its run's id to the next. If that run had been withdrawn meanwhile, as by another controller with the same `--hook-dir`, the late news counted for the hook that had begun, and a second was ordered.
Each handover now draws its own id, and its record withdraws that host's unstarted ones. `m15_a_host_that_rebooted_…` and `m15_a_run_withdraws_…` fail without that.
Ran `soak-rollouts.sh`, also with the rollout paused and resumed without end, and rollouts over agents and stores of c4d8218 and 1d217ea, and back. Nothing broke.
By reading: a leader that dies between the save and the second answer leaves a handover that its successor does not check again, so [M2](bug-m2-orphaned-hook.md)'s gap is a round trip longer, and a reboot in it still passes for the patch's.
A host that is busy each time it is asked, but never for 10 s, stays `draining`. A lying host could do that before. `known_issue_m15_a_handover_…` and `known_issue_m15_a_host_that_is_busy_…` show these two.

**Second reader, of the runs' ids.** Saw `m15_a_host_that_rebooted_…` fail without them. Its changed assertion still demands that the last run due is the host's, and now also counts the others.
