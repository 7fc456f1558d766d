# Domains through a real loss of power

**The question.** Do libvirt's domains keep every confirmed write, and one copy, when a host really loses its power and its unsynced data?

One machine cannot answer it. Its hosts share a kernel, so they share a page cache, file locks and a clock, and their power cut is our own idea of one: an ext4 image that is shut down.
No domain has ever moved between two kernels. The smallest fleet that can answer it has eight machines: four hosts, three controllers on etcd, and a storage server that also holds the operator.

**The answer.** Yes for disks and for one copy, in every run. The machines showed two other bugs, [an empty TPM state](bug-tp1-empty-tpm-state.md) and [a false `failed`](bug-fs1-failed-before-the-first-scan.md), and both are fixed. [The results](../docs/results-multi-host.md#domains-under-loss-of-power) have the figures, and [the rig](../checks/power-loss/README.md) the method.

## The rig's choices

| problem | choice |
| --- | --- |
| The files soak's guest needs one console for all its copies, and these machines share no file system. | A write's number chooses its cell and its value, and each line has a sum. So each host keeps its own log, and a line that a move parts costs nothing. |
| A cut should land in each step of the handover, and whoever cuts knows nothing of the moves. | Hosts make moves linger at random points. 38 cuts then met all seven points from both sides. |
| Nobody stands by to restart a dead guest. | Each host tries to start every definition that it has, each second. That also tests the start blocker. |
| KVM | Tried first. This machine's KVM printed no line of the guest in about a minute, so guests are emulated. |
| NFS | These kernels have no client, so the shared disks are on NBD. |

## The runs

| run | commit | the judge said | cause |
| --- | --- | --- | --- |
| A trial, with 12 cuts | 03d25e1e | One domain never ran again. | TP1. |
| Moves | 55cd9097 | The planted domain lost writes, in 329 findings. | As it must. So the cuts do drop unsynced data. |
| | | One write to a flash was lost. | The rig. It was the guest's last line before a cut, and the host's next boot recorded it as synced. |
| | | One domain never ran again. | swtpm, with no move under way. It replaces its state at a plain `virsh start`, unsynced, and the host lost power 1.6 s later. That start had read the state which a move had brought. |
| Drains and rollouts | 55cd9097 | Four running domains were called `failed`. | FS1. |
| Moves by both carriers | eeec1639 | Nothing. | |

Before the last run the rig was mended for its own fault, and made swtpm's directory synchronous before each start, as it already did for a running guest. The judge was not changed.

## Wrong guesses

- We expected trouble from the disks' copies, and found none. Both bugs came from what the lab's hosts lack: a file system that does not make up for a missing sync, and a reboot with 15 domains to start.
- We first took the TPM's loss for the planted fault, since it struck that domain.

## Not run

A cut of the storage server, a partition, a real reboot of a kernel, OVMF, and the fix of FS1, which came after the machines were given back.
