# L20. A libvirtd that died in Prepare left a domain that was starting for ever

**Showed.** The independent check killed a destination's libvirtd during set-up. About once in 15, that host then kept the domain as `paused (starting up)`. The guest ran on at its source, but could not come to that host again, and the host could not be drained.

**Cause.** libvirt saves the status of a domain that it taints before it knows QEMU's pid, and it taints each of the engine's for its `LD_PRELOAD`. If it dies then, QEMU never starts, and the next libvirtd loads the status but recovers no domain that has no pid.
The job of the migration stays too, so that even `virsh destroy` times out.

**Fix.** The survey removes such a domain (`vmm/src/libvirt/phantom.rs`): one that has no pid, and whose incoming migration began before this libvirtd did. That needs no record, so it also holds for the fallback and the proxy, and if the agent dies too.
A cancelled Finish ends the job. It must be an offline one, since a live one crashes libvirtd 11.3. The destroy then gives the shared disks to root, so their owners are put back.

**Cost.** None. What someone else's migration has left in this way is removed too.

**Test.** `checks/findings/libvirt/killed-in-prepare.sh engine` and `fallback`, and `phantom::tests`.

**Second reader.** Read, with libvirt's code for TPMs, and the script rerun; no TPM was run. A QEMU runs only once its pid is in the status, so no guest is taken for a phantom. Two faults are mended, with a test in `phantom::tests`:

- libvirt deletes a transient domain's TPM state when it is destroyed. On shared storage that is the state of the guest that runs on the source. A domain that has a TPM is now left alone.
- After the clock was set back, an honest Prepare looked older than libvirtd, and could be cancelled before it had a pid. No Prepare is now taken for old while libvirtd's start lies in the future.

**Still open.** A phantom that has a TPM stays (`known_issue_l20_…`), until the host reboots. No way to remove it and keep the state was tried. And the shared disks are root's for a moment after the destroy, or for good if the agent dies just then.

**Second reader, of the TPM's and the clock's mends.** Their test failed with both taken out. The rest was only read, and nothing was found.
