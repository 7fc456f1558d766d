# M2 (K29). An orphaned hook rebooted a host that had VMs again

**Showed.** etcd paused for 6 s. The controller led again, but neither waited for its hook nor killed it. The host timed out and was uncordoned, and the hook rebooted it with a VM on it. With `--no-reboot`, a hook that ended well was not heard.

**Cause.** The timeout, the kill and the exit status were in a task of the term.

**Fix.** The hook runs under `timeout`, which needs no controller. The controller waits for it outside any term, and hands its end to each of its leaders until one has saved it. The handover also stores `unfinished_hook`, which only a seen exit, a new boot ID or `rollout done` clears. A kill does not, since the command may live on at the far end of `ssh`. Until then the host cannot be uncordoned, put in a rollout, or removed while it answers.

**Cost.** One more step for the operator after a timeout. The controller needs coreutils. A new field in a host's record.

**Test.** `fleet/src/controller/hook.rs`: `a_hook_is_killed_at_its_limit_though_its_controller_has_gone`. `fleet/tests/fake_agents.rs`: `a_hook_that_outlasts_its_term_is_heard_by_the_next`. `fleet/src/state/rollout_tests.rs`: `a_host_whose_hook_was_not_seen_to_end_stays_closed_…`.

**Still open.** K29: if a controller dies between saving a handover and starting its hook, that host times out unpatched. It stays closed, and the reason is true. A second run would be the worse fault, and no other controller can tell whether there was a first (`known_issue_k29_…`). For the same reason, with `--no-reboot` a hook's end is heard only by the controller that ran it (`known_issue_m2_…`).

**Second reader.** Read the fix and ran its reproduction again, in both modes. Found nothing new, and added the test of what is open with `--no-reboot`.
