# M20. A hook whose ssh lost its connection counted as ended

**Showed.** The runbook's hook, with its connection reset while apt worked. The host was `failed`, could be uncordoned, and was given a VM. The rest of the hook then rebooted it.

**Found by** a tester of the operator's tools.

**Cause.** [M2](bug-m2-orphaned-hook.md) kept a host closed after a hook that was killed, since its command may live on. ssh's own status of 255 means the same, and was taken for the command's.

**Fix.** That status leaves the hook unfinished. The host can be opened, or given another hook, only after a reboot or `rollout done`.

**Cost.** A hook whose ssh never connected needs `rollout done` too. A hook that turns 255 into another status is believed.

**Test.** `m20_a_hook_whose_ssh_lost_its_connection_…`; `ops/ssh-drops-in-the-hook.sh`.

**A tester** of the fix had a hook exit with 255, also while its controller was down, and restarted that: `uncordon`, `remove`, a new rollout and a move were refused until a reboot or `done`.
