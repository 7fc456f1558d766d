# Moving libvirt's domains

**The problem.** A fleet's VMs already run under libvirt, from anonymous RAM, and rebooting them is the very thing to avoid. A prototype had shown that libvirt's
migration can be driven over its RPC with only Perform replaced. This is what it took to put that behind the `Vmm` trait and keep the promises.

## Where the seam is

| option | why not |
| --- | --- |
| libvirt's Perform with `x-ignore-shared` | Works only for RAM in named, shared files, so never for a first move. libvirt never clears the capability, after which `managedsave` writes an image with no RAM. |
| `virsh create --paused` on the destination | Fails on the disks' locks, and its clean-up gives the running VM's disk to root. |
| A wrapper round QEMU | No help for what runs already. |
| **Begin, Prepare, Finish and Confirm, with a stream that we write** | Chosen. The state machines gained one event. |

The source describes the domain only when a move is ordered, by one more call from the controller. Putting the XML in every report would have spread VNC passwords
to every operator, and could be stale. The offer holds no job, so a destination that refuses costs nothing; the source compares the XML again under its job.

## A destination that dies at the commit

libvirt destroys a waiting QEMU when its client or libvirtd dies. With Finish resuming the guest, a kill between the commit and Finish's reply left no way to know
whether the guest had run, and the rule for that is `Lost`: one crash of libvirtd would have killed a VM whose source was intact.

- *Finish before the commit* makes the destination robust early, but takes the disks' locks, so a source that is then cut off cannot resume.
- *Finish with the guest paused, record, then Resume* makes "never ran" provable. It costs one more call, 4 ms, of which Finish would have spent part anyway. Chosen.

So the destination now kills its copy before it records `Lost`, and records `Renounced` instead if the dead VMM has that proof. The proof is an extended attribute in `memory_dir`,
since `state_dir` may be rolled back.

## Keeping the source paused

Begin's job bars `virsh resume`, but ends with the agent or libvirtd. We looked for a bar inside QEMU. `SIGSTOP` would hang libvirtd's reconnection and its Confirm. A block node that
cannot be activated would make `cont` fail, but means editing a production guest's block graph. We tried neither. The job is taken again as soon as it can be, the disks' locks decide
who runs meanwhile, and a source that has run sends no more pages. [The docs](../docs/libvirt-reference.md#what-root-can-still-break) say what that leaves.

## ROMs and video memory

They are 17 MiB that the engine does not move, and nearly all zero. The source keeps a copy under write tracking, and the pause sends the pages that are not zero with the
devices: 886 KB. The destination zeroes the rest when its QEMU starts. We guessed that those zeros, and a second look at the blocks' sizes, were much of the load's 48 ms. Moving them out of the
pause gave 30 ms in one trace, but the downtimes of five moves were 70-102 ms before and 73-88 after, at a load average of 45: no proof of a gain in the median.

## What the fault runs found

Each came from killing libvirtd within milliseconds of a step, and none from reading its code beforehand.

- **Killed in Suspend,** its successor finds a paused QEMU and blames a user. We had resumed only what was paused for a migration, so the guest stayed paused while the status said `stayed`.
- **With that mended, Resume failed:** the paused QEMU still held its own virtlockd lease, and libvirt has no call to release one. QEMU's `cont` gets past that, and is used only after an interrupted call.
- **Killed in Confirm,** its successor cleans up as after a crash, and gives the shared disk to root while the destination runs. Both ends now put the owner back.

A domain with every accepted device, and a test that cancels libvirt's own migration, found two more:

- **The job bars `SetAutostart`,** ours included, so a domain with autostart hung in its pause until the move failed. The source now removes libvirt's link itself.
- **A QEMU that libvirt is ending shows as "in shutdown".** The destination took every state but a few for an arrival, and reported a cancelled migration as completed. It now lists the states that count.

Faults in libvirt's own migration found that it loses a guest's leases when it fails in the pause. A suspend and a resume take them again.

That domain once failed to boot, with nothing on its console and before any agent ran. 48 more boots did not repeat it. We gave it its HPET back, on a guess.

## A list of what is allowed

A list of known dangers (VFIO, vhost-user, ...) would pass whatever libvirt adds next. The list of tested elements also serves the destination, which must not give another host's XML
to a root daemon unread. Its price is that a harmless setting sends a domain by libvirt's slower migration until someone tests it: a 512 MiB guest took 17 s that way, and 0.6 s by the engine.
