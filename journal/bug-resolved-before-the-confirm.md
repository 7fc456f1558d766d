# TO3. `vm resolve` was obeyed before `host confirm`, and the domain ran twice

**Showed.** The store was lost, and only a destination in doubt had been added again.

**Found by** an outside test of the operator's tools.

**Cause.** A verdict for a destination alone skipped the checks that one for a held copy has.

**Fix.** It needs the hosts confirmed, and no silent host that may have the VM.

**Test.** `libvirt/resolved-before-the-confirm.sh`.
