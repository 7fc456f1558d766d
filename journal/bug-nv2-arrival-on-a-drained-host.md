# NV2. Nova moved a server onto a host that was called drained

**Showed.** `host drain a` exited with 0 while a migration that Nova had scheduled to a named no destination yet. The server then arrived, and the reboot killed it.

**Found by** the tester of the clients and connectors, under a real Nova.

**Cause.** Every arrival lifted the start lock, since a controller sends none to a drained host. The proxy's caller may.

**Fix.** Only a controller's order lifts it. A host that was drained refuses every call of a proxy's until it is uncordoned, so nothing rests on Nova's records.

**Cost.** Enabling Nova's service by hand no longer opens such a host to migrations.

**Test.** `checks/findings/proxy/drained-destination.py`.
