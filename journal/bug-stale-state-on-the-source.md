# A source could start a guest with its old UEFI variables and TPM state

**Showed.** After a guest with shared disks was lost in postcopy, `virsh start` on its source worked, without what it had written to either since.

**Found by** a reading of what a lost move leaves.

**Cause.** Only copied disks were set aside.

**Fix.** libvirt makes missing state anew, so the files stay, and the definition is set aside.

**Test.** `checks/findings/libvirt/stale-variables.sh`.
