# N3. No VM could move where `munlock` is refused

**Showed.** `make try-package` failed with "could not map the guest's memory: Operation not permitted", and then waited 15 minutes for a reboot.

**Found by** a newcomer who followed the documents, in the review of 1d217ea.

**Cause.** The agent goes on when `mlockall` is refused, but failed if `munlock` of a guest's RAM was. systemd-nspawn's filter refuses both.

**Fix.** RAM is unlocked only if the lock was taken. `packaging/try` stops at a drain that fails.

**Cost.** None.

**Test.** `an_agent_under_a_filter_that_refuses_mlock_and_munlock_takes_a_vm`, in the agent. `n3-no-memlock.sh` first showed it.

**Second reader.** `make try-package` passed, with and without `TRY=libvirt`.
