# DK3. A guest that was destroyed as it arrived could start on the template's UEFI variables

**Found by** reading, and then shown by the fixer of a domain's files.

**Showed.** The destination's agent died just after Finish, and someone destroyed the paused guest. Once the agent was back, `virsh start` there ran it without its variables.

**Cause.** Nothing told whether the guest had run, so it stayed defined. But its file of variables is written only after Finish.

**Fix.** The agent notes that file as Prepare leaves it. QEMU writes it as the guest first runs, so if it is unchanged the definition is withdrawn (`destination/define.rs`). The source still has the guest and its variables.

**Test.** `libvirt/unresumed-variables.sh`. `libvirt/ran-and-stopped-unseen.sh` shows that a guest which did run stays defined.
