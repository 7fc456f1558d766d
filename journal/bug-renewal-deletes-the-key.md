# R7-CL3. An online renewal deleted the only key of an agent

**Showed.** The agent read its files in the authority's directory. It ran on, and could not start again.

**Found by** an outside test of clients.

**Cause.** The command removed that directory's key as outdated, without looking at it.

**Fix.** A key that fits the new certificate stays.

**Test.** `a_daemon_that_reads_the_authoritys_directory_keeps_its_new_key`.
