# H12. After a rollback to the first release, a host could not be drained

**Showed.** The old agent could not move a QEMU that the new one had launched: "could not save its state: No such file".

**Cause.** That QEMU saves its devices to a file in its sandbox. The old agent reads the same path outside.

**Fix.** The path outside is a link into the sandbox, through `/proc/PID/root`. A bind mount would not do: the old agent deletes the file after reading it, and QEMU could fill `state_dir`.

**Cost.** None.

**Test.** `handover::the_saved_state_is_where_the_first_release_reads_it`, in the QEMU adapter. `checks/findings/host/h12-rollback.sh` first showed it.

**Still open.** The old agent deletes the link as it reads it, so a move that fails after that point cannot be repeated until the host is upgraded again.
And the first release refuses the record of a VM that has its own `--max-brownout` or `--max-throttle`, and so does not start. `known_issue_h12_a_vm_with_its_own_brownout_goal_keeps_the_first_release_from_starting` shows that.

**Second reader.** Read it. The present agent opens the state through the process, and does not use the link.
