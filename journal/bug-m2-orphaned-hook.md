# M2 (K29). An orphaned hook rebooted a host that had VMs again

**Showed.** etcd paused for 6 s. The controller led again, but neither waited for its hook nor killed it. The host timed out and was uncordoned, and the hook rebooted it with a VM on it. With `--no-reboot`, a hook that ended well was not heard.

**Found by** the reviewer of the controller, in the review of 1d217ea; also by the audit of known issues.

**Cause.** The timeout, the kill and the exit status were in a task of the term.

**Fix.** The hook runs under `timeout`, which needs no controller. The handover also stores `unfinished_hook`, which only a seen exit, a new boot ID or `rollout done` clears. A kill does not, since the command may live on at the far end of `ssh`. Until then the host cannot be uncordoned, put in a rollout, or removed while it answers.

A controller that died round a hook still left its host to time out, unpatched (K29) or with an end that nobody heard. Each run now has a file on the controller's machine, made before the handover is saved (`controller/hook.rs`). The hook's shell renames it to begin, and again with its status. Between terms the controller renames it to withdraw it. Only one rename can win, so a run that was withdrawn never began, and its host is handed over afresh. A controller that does not lead posts both kinds of end in etcd.

**Cost.** One more step for the operator after a timeout. The controller needs `sh`, coreutils and a directory (`--hook-dir`). Two new fields in a host's record, and keys under `decant/hook-ends/`. A hook that exits with 129 to 192 counts as killed.

**Test.** `fleet/src/controller/hook.rs`: `a_hook_is_killed_at_its_limit_though_its_controller_has_gone`. `fleet/tests/fake_agents.rs`: `a_hook_that_outlasts_its_term_is_heard_by_the_next`. `fleet/src/state/rollout_tests.rs`: `a_host_whose_hook_was_not_seen_to_end_stays_closed_…` and `a_hook_that_its_controller_died_before_starting_…`. `checks/findings/fleet/m2-controller-dies.sh` kills a real controller before and during a hook, with and without etcd.

**Still open.** If the controller's machine is lost or reboots between the handover and the hook's end, or its controller stays down, that host times out, closed and perhaps unpatched (`known_issue_k29_…`). No fix is possible while a hook must not run twice: a machine that stops just before the hook's first act leaves the same records as one that stops just after, wherever they are kept. A hook that was running has died with it.

**Second reader.** Read the fix and ran its reproduction again, in both modes. Found nothing new, and added the test of what is open with `--no-reboot`.
The records broke an upgrade: under an old unit, or the old command line of docs/install.md, a controller with a hook did not start. It now warns and uses a directory of its own (`a_controller_that_was_given_no_directory_…`). A store and its records were put back together, to just before a hook that had since begun; an agent told, and the hook ran once.

**Second reader, of that directory.** Its test fails without it, and now also has a directory that exists but cannot be written. By reading, no hook can run twice for it, and each such start leaves an empty directory in `/dev/shm`.

## Two attempts at what is open

Each was built, and run under `m2-controller-dies.sh` with the controller's records removed or edited while it was down, and a running hook killed with it. Neither was kept.

| attempt | the machine fails before the hook | it fails during the hook |
| --- | --- | --- |
| None | The hook never runs. | It ran once. |
| A new leader orders every unfinished hook again; the records are lost | It runs once, and its host is patched. | **It runs twice.** |
| The records are synced, and trusted after a reboot | It runs once, and its host is patched. | It ran once. But **it runs twice** if the disk comes back with the record still `due`. |

A second run can return a host to service while the first is about to reboot it, and so lose VMs. A host that times out stays closed. A disk that is put back is inside the fault model, and the second attempt does nothing for a machine that stays down.

`m2-controller-dies.sh before lost` is expected to fail.

## Ended by moving the record

The argument above holds for any record that is not on the host. [A host's own steps](host-steps.md) are recorded there, and run once whatever becomes of any controller (`each_step_begins_once_wherever_the_leader_is_lost`, `a_step_runs_once_though_its_agent_and_its_controller_are_killed`).
For a `patch_hook` nothing has changed. That is now [a limit](../docs/promises.md#limits), and its script is still expected to fail.
