# H12. After a rollback to the first release, a host could not be drained

**Showed.** The old agent could not move a QEMU that the new one had launched: "could not save its state: No such file".

**Found by** the reviewer of the host's side, in the review of 1d217ea.

**Cause.** That QEMU saves its devices to a file in its sandbox. The old agent reads the same path outside.

**Fix.** The path outside is a link into the sandbox, through `/proc/PID/root`. A bind mount would not do: the old agent deletes the file after reading it, and QEMU could fill `state_dir`.

The first release also did not start if a VM, a move or a rollout had its own `--max-brownout` or `--max-throttle`: it refuses unknown keys among the goals. Those two are now stored beside the goals, under a key that it ignores (`api/src/stored.rs`).

**Cost.** New keys in such records. Any earlier release, not only the first, takes the defaults for those two goals after a rollback.

**Test.** `handover::the_saved_state_is_where_the_first_release_reads_it`, in the QEMU adapter. `checks/findings/host/h12-rollback.sh` first showed it. For the goals, `later_goals_are_kept_where_the_first_release_does_not_look` in `api/src/stored.rs`, and `a_vms_own_brownout_goal_is_kept_…` in the agent's tests.

**Left open then. It needs a release that is no longer served.** The old agent deletes the link as it reads it, so a move that fails after that point cannot be repeated until the host is upgraded again (`known_issue_h12_…`). No later release can fix that: the old agent fails the move if it cannot delete the path, and nothing of ours that runs on such a host could put the link back, since QEMU is sandboxed.

**Second reader.** Read it. The present agent opens the state through the process, and does not use the link.
Upgraded a fleet whose VMs and rollout had such goals, which were kept, and rolled it back to the real first release, which started. Where that rewrites a record, as for a VM that it finds in mid-move, the two goals are gone for good.
