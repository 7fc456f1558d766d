# Trusting a disk for its contents

**Problem.** An outside test of seeds lost data in eight ways at 9ddefed3, most with no fault (SD2 to SD9). In each, a block was left out or a file was overwritten because nothing showed a reason not to: a bitmap was clean, a counter had not moved, the live XML listed no base.
[Keeping seeds](keeping-seeds.md) had patched three such inferences already.

**Choice.** A block that is not sent needs one of three reasons, and nothing that holds data is overwritten.

| reason | rests on | file |
| --- | --- | --- |
| The copy is new, and lies on nothing | No base in the source's chain, the copy's header, the live XML, the definition that is sent, or the destination's own | `mirror/exports.rs`, `Mirror::holds` |
| Both hosts have the same base | Its hash, and a watch from before that | `Hashed`; `WriterWatch` in a pass |
| A comparison found it equal, and all has been recorded since | The seed's seal, and on the source a bitmap, libvirt's count of nodes and a watch for writers | `kept/rules.rs` |

## Old disks

| option | |
| --- | --- |
| Keep the way back, off by default | Whoever turns it on has every hole. It keeps 500 lines that no default runs. |
| Prove an old disk by a hash of all of it | The source reads terabytes as it is about to reboot, and again at the return. A restore from inside the guest still passes for its own writes (KS2). |
| Never overwrite | **Taken.** `reuse_old_disks` is read and has no effect. |

The week-long bitmap, the counts of a device's writes and the sample are deleted. The lineage stays, since `host clean` needs it, and that is an operator's order.

It costs the way back all of its disk again, where it sent 0.15%. A volume must be zeroed by hand before a guest returns to it, and after a failed move onto it, as under 0.3.0. To have the failed move zero it was weighed: that takes hours on a large volume with no offload, in which its owner may put it to use, and it fills a thin one.

## A change of the block graph

The bitmap is on the node through which the guest reaches the disk. A snapshot and its commit left that node, its size and libvirt's numbers for the chain as they were, so a look before and after saw nothing (SD4, SD5).

| option | |
| --- | --- |
| Put the bitmap on the format node | It has a commit's writes, which mends SD4. It does nothing for SD5, where the listing asked the wrong node. |
| Listen for libvirt's events | They are lost while libvirtd restarts, and a disk snapshot with no metadata raises none of its own. |
| libvirt's count of the nodes that it has made, in its status file | **Taken.** It only rises, outlasts libvirtd, and needs no event. While it stands still and no block job runs, every write of QEMU's passes the top node, so the bitmap stays there. |

**A wrong guess (SK3):** that this covers a filter. `virsh blockresize` acts on the format node and makes none, so the bitmaps on a filter miss a shrink. The seeds' soak found that. A move now always compares a disk that has a filter.

A backup makes a node too, so a nightly backup has the seed compared again. That is off the drain's clock, unless the move comes first.

## Other writers

QEMU has the file open for writing, so neither a lease nor its times tell of a stranger (SD7). fanotify names each process that closes the file after opening it for writing. One that has yet to close is looked for in `/proc`, at the start and after a stranger's open.

- `FAN_MODIFY` was not taken. It costs each of the guest's writes an event, and has none for AIO or a mapping.
- **A wrong guess:** that only QEMU opens a running guest's image for writing. Every move compared at first, since decant's own helper does, to claim it. virtlockd does too. Both are passed over.
- A watch ends with its agent, so the recordings are now in memory, and a restart of the source's agent costs a comparison.
- It misses a writer that has closed its descriptor and still has the file mapped as the guest moves, and a loop device that is still attached.

A move has the same watch, from before its seeding until its pause, and fails if a stranger may have written.

## The comparison

The first pass ends with no version, so the second compares, by the path that a retry takes. The agents read their own image's plain clusters from the file, and all else through QEMU or `qemu-nbd`.
To read everything through the source's QEMU would keep its one NBD server for hours, and bar a tenant's backups for as long (KS1).

A comparison names all that is unused as zeros, which would fill a sparse seed's tables. So a pass asks `qemu-nbd` first, and zeroes only what does not read as zeros.

A comparison cannot vouch for a flat seed under an XML that lists a base: a block that reads right through one XML's chain is wrong through the other's. Such a seed is overwritten whole, and an overlay on anything but files is not copied ahead.

## Beside 0.4.0

The register's key for a version has a new name, so neither release trusts the other's seed. A destination seals a version only if its source says that it has compared. A source trusts an overlay's seed only if its destination says that it watches bases.
