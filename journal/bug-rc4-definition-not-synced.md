# RC4. A power cut after a call that was passed on left the domain defined nowhere

**Showed.** `virsh migrate --persistent --undefinesource` succeeded, and the destination lost power a second later.

**Found by** the tester of the record on etcd.

**Cause.** libvirt does not sync the rename by which it defines a domain, and its Confirm removes the source's definition at once.

**Fix.** The proxy takes `--undefinesource` out of the call. The source's agent removes the definition, once the destination's agent has synced its own and says that it has one.
Syncing at libvirt's event was rejected, since that only races the Confirm.

Its first form caused [SO5](bug-so5-passed-on-keeps-its-definition.md).

**Cost.** While the destination's agent is down, the source keeps its definition, with no autostart.

**Test.** `checks/findings/proxy/unkept-definition.py`.
