# A test's script could act on the real machine

**Found by** the independent checker. With `W` exported, `hosts.sh` mounted over that directory, and started its bridge and daemons on the machine itself.

**Cause.** Five libraries took an inherited variable to mean that they were in their namespaces already.

**Fix.** Each also requires that it is process 1, which it is only in the PID namespace that it has made.

**Test.** `checks/findings/libvirt/inherited-sandbox.sh`.
