# N4. install.md gave root to any local user

**Showed.** The user `nobody` left `/tmp/decant_x.deb` on a host, and the first step ran its `postinst` as root.

**Found by** a newcomer who followed the documents, in the review of 1d217ea.

**Cause.** The step installed `/tmp/decant_*.deb`.

**Fix.** The package goes to root's home.

**Cost.** None.

**Test.** `checks/findings/newcomer/offline.sh n4`, which runs the step as written. `n4-tmp-package.sh` first showed it.

**Second reader.** `make try-package`, which follows that step, passed.
