# L9. The source's copy of a domain could run after the commit

**Showed.** With the source's agent down, `virsh resume` ran the old copy, even with a locked disk once the destination's copy had died. libvirtd also resumed it by itself, if it was killed as it handled the agent's death (K10).

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea; also by the audit of known issues.

**Cause.** The only guard was libvirt's job, which ends with the agent's connection.

**Fix.** A bar inside QEMU (`vmm/src/libvirt/bar.rs`). `cont` activates every block node, so QEMU gets two that each need sole use of one child, and of which one is inactive. The first design shared a locked qcow2 file.
`blklogwrites` on `null-co` needs no file, so no room, no label and no right to lock. The bar goes up just before Suspend, and comes down first when the guest is to stay. `steps/mod.rs` has the order.

**Cost.** Three monitor commands before the pause, which count in the reported downtime. A guest whose agent dies with the bar up cannot be resumed by `virsh resume` until the agent is back, or root removes the bar.
An older agent cannot lower it. A refused `cont` takes the disks' locks if they are free; before the destination has resumed the guest, that makes the VM stay.

**Test.** `checks/findings/libvirt/barred-after-commit.sh`. `killed-at-the-bar.sh` kills the agent, and libvirtd, at each call that raises or lowers it. `steps/model.rs` checks the same steps under the handover's table, with a death anywhere, and that six wrong orders are caught.

**Second reader.** With its agent down, the barred copy could be saved and started, as a host's shutdown does, or migrated, and then ran: the bar does not travel (`barred-copy-saved.sh`).
Now a third node, in the first qcow format, makes QEMU refuse both, and a lost job is reopened as an offline migration's, for which libvirt does not ask QEMU. That costs one more monitor command before the pause, and a file of 1 KiB.
