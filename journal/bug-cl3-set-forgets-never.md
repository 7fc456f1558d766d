# CL3. `vm set` dropped a VM's `--postcopy never`

**Found by** the tester of the clients. With its host silent and a new leader, `vm set db --streams 8` gave db the default for every other parameter.

**Cause.** The command read the VM's parameters from the list, and wrote them all back. For a host that the leader has not heard, the list has only defaults.

**Fix.** The command sends only its changes, and the controller merges them. If only a silent host knows the VM's parameters, it refuses.

**Test.** `clients/set-forgets-never.sh`.
