# K52. A script's disk lost a race for libvirt's job

**Showed.** In `make test`, `plugged-in-postcopy.sh libvirtd` failed its set-up: the disk never got in. In a trial it did so once in 24 runs.

**Found by** a run of `make test`.

**Cause.** The script's own. It kills the agent in postcopy, and restarts libvirtd. About one time in six QEMU itself then waits for a page, and libvirtd cannot reconnect to it until an agent is back.
The plug then waits beside that agent's job, and either may come first. `unprotected-in-postcopy.sh libvirtd` had the same race.

**Fix.** Both go on only once libvirtd has reconnected. If it cannot, an agent serves the page, and the two daemons are killed again. What they assert is unchanged.

**Cost.** 10 s, in one run of six.

**Test.** The first passed 48 times of 48, ten of them by that way. The second showed its open bug 36 times of 36, three by that way.

**A tester** of the fix found both scripts as strict as before, and ran each ten times at a load of 50 to 60, with the stated result each time. Two runs went by the new way.
