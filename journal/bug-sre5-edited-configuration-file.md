# SRE5. The runbook's upgrade stopped at an edited configuration file

**Showed.** On a host whose `qemu.conf` had been edited, and changed in the upgrade too, the runbook's hook exited with 100 and left dpkg half done. The status said only "exit status".

**Found by** an operator's trial of 4f8810de.

**Cause.** dpkg asks about such a file, and a hook has no terminal.

**Fix.** The runbook's commands, and [the host's own `install` step](host-steps.md), give dpkg `--force-confdef` and `--force-confold`. That step first finishes what an earlier one has left. A hook's last lines are in the status.

**Test.** `checks/findings/host/steps.sh upgrade`, with the real apt and dpkg.
