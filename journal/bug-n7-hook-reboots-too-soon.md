# N7. The runbook's hook had patched hosts called `failed`

**Showed.** 14 of 60 hosts were patched and rebooted, and then "failed, and left cordoned".

**Found by** a newcomer who followed the documents, in the review of 1d217ea.

**Cause.** The hook ended in a reboot, which often ended the `ssh` session before its exit code was sent.

**Fix.** The hook has systemd reboot the host 5 s later. The controller keeps the host closed until it has a new boot ID, as before.

**Cost.** 5 s for each host. Hooks that were copied from the runbook need the same change.

**Test.** `checks/findings/newcomer/offline.sh n7`, in which a reboot always ends the session. `n7-hook-race.sh` first showed it.

**Second reader.** The rollout in `make try-package` patched and rebooted both hosts with that hook.
