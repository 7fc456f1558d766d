# TO8. `vm destroy` succeeded while a host that the store lacked ran the guest

**Showed.** The store was lost in a postcopy, and only the source had been added again.

**Found by** an outside test of the operator's tools.

**Cause.** A leaving copy counted as the VM's whole life.

**Fix.** A VM with any copy that is not at rest is destroyed only once the hosts are confirmed.

**Test.** `fleet/destroyed-before-the-confirm.sh`.
