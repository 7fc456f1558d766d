# H4. The RAM's tmpfs could be unmounted under running guests

**Showed.** `systemctl restart run-decant-memory.mount` left every VM unmovable for good, and killed one that was arriving.

**Found by** the reviewer of the host's side, in the review of 1d217ea.

**Cause.** QEMU maps its RAM through a bind mount in its own namespace, so nothing kept the host's mount busy.

**Fix.** Each QEMU holds an `O_PATH` descriptor of an empty, nameless file on the host's mount. One of the RAM file itself was tried first, and the sandbox's test rightly refused it. Both mount units refuse a manual stop, which also covers QEMUs that run already. The doctor advises a remount, and fails a host that has a VM which cannot be moved.

**Cost.** None.

**Test.** `neighbours::the_tmpfs_cannot_be_unmounted_under_a_running_guest`. `h4-remount.sh` first showed it.

**Second reader.** `make try-package` now tries `systemctl stop`, `systemctl restart` and `umount` under running guests, and each was refused. `h4-remount.sh` held.
