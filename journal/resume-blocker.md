# A resume blocker for every QEMU and libvirt

**Problem.** The [first blocker](bug-l9-source-runs-after-commit.md) was two `blklogwrites` nodes, one of them added inactive, and a `qcow` node against saving. It had three faults.

- Newer libvirts activate every inactive node in Begin. Under 12.8 each of libvirt's own migrations failed at once, and a source that called Begin to get its job back never resumed or ended its copy.
- RHEL's QEMU allows neither driver, by its spec file.
- Only QEMU 10.0 and later can add an inactive node.

What is needed is a node that is active while the guest runs, and that `cont` cannot activate once QEMU has handed its disks over. libvirt's own migration offers no moment between that handover and a resume, so the node must be there beforehand.

| option | verdict |
| --- | --- |
| Two qcow2 nodes on one locked file, the second added after the save | Works for the engine alone, and adds 2 ms to its pause. |
| A qcow2 node whose header is then destroyed | By QEMU's source, the failed activation closes the node, and a second `cont` then gets no error. Not run. |
| An outsider's lock on the node's file | Something must hold that lock while the agent is dead. |
| A dump to a pipe that nobody reads | QEMU refuses `cont` and migration during a dump, before it touches a disk. But a dump pauses the guest, so it cannot be there beforehand. Not run. |
| **A `file` node with `x-check-cache-dropped`, on `/proc/self/exe`** | Activation fails if any page of the file is still cached, and the kernel drops no mapped page of a running program. It fails again each time. One monitor command, no file to install, no lock. |

The option is marked unstable, and has been in QEMU since 3.0. A QEMU that drops it refuses the node, and the move then fails before its pause.
A refused `cont` evicts the pages of QEMU's program that no process maps, which costs a later read. The message that an operator sees, "page cache still in use!", names no cause, so the docs quote it.

The node against saving is now a read-only `vdi`, which RHEL allows. Its image is in QEMU's own directory, which AppArmor's and SELinux's policies open to it. Neither RHEL's build nor those policies were run with it.

## No Begin after the handover

Begin on a newer libvirt would activate the guest's real disks too, under the host that runs it. No version tells which libvirt does, since distributions backport. So a lost job is never opened again.

- **The agent dies.** libvirtd keeps the job's connection open from the pause on (`keep_open`), and the next agent calls Confirm on it. To resume, it has libvirtd let go of that connection.
- **libvirtd restarts.** There is no job, and Confirm needs one. The copy is killed. libvirt then gives the shared disks to root, as it does at the `virsh destroy` that its own migration needs in this case, and the agent gives them back.
  Under the older libvirts that is a cost: Begin and Confirm left the owners alone.
