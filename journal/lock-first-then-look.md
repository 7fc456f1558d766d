# Lock first, then look

**Problem.** A controller's move marked its disks, had its destination prove them and prepare, and only then opened libvirt's job. That gap is about a second, and minutes where both hosts hash a large base.
At its end the source compared the XML, the plan and the disks' sizes, and nothing else. Each other check was a bug that waited for a tenant: [SS1](bug-ss1-restart-in-the-set-up.md), [SS2](bug-ss2-base-changes-after-its-hash.md) and [SS3](bug-ss3-snapshot-in-the-set-up.md), as V2 had been for sizes.

**The second look has since gone:** every move now [opens its job first](one-set-up.md). The tables of what holds each thing still stand.

## Options

| | for | against |
| --- | --- | --- |
| Add the three missing checks | Small | The next check that someone adds has the same gap. |
| Open the job as the disks are marked, with an expiry | One examination | The job would span five calls of a controller that may die between any two, and one of 0.3.0 never tells a source that its destination has refused. The expiry must outlast two hashes of 90 s and a Prepare, and a tenant's command gives up after 30 s. The job also stops neither `virsh destroy` and `start` nor `qemu-img`, so SS1 and SS2 would need their own fixes all the same. |
| **Repeat the whole examination under the job** | No lock outlives a call, no call changes, and a dry run takes no job | The source marks its disks twice. |

The third was chosen by reading, and the second was not built. The second look is the same function as the first, `Libvirt::examine`, so a check that is added there is made under the job too.
The two outcomes are compared whole, but for the fields that `premises.rs` leaves out by name. No file is hashed twice unless its time has changed.

The proxy's set-up is one call on the source, so it opens the job first and looks once. It did so for the engine already, but not for QEMU's stream, whose flags depend on the examination. It now starts that set-up once more if the flags turn out to differ.

A `Departure` saves no state until it has been given an examination that was made under its own job, of its own QEMU. Only then does it record which files the move leaves.

## What a move relies on

| what | is held by | and is looked at |
| --- | --- | --- |
| The source's QEMU | A pidfd. Nothing can forbid `virsh destroy`. | Its PID, start time and boot are noted before all else, and compared under the job. A move ends with that process. |
| The job itself | libvirtd | A move that has lost it does not pause. |
| The live XML, media, checkpoints, and a pause | The job | Against the offer, under the job |
| What bars any move, such as a block job, snapshots' metadata or lazy refcounts | The job | Again under the job |
| The definition | Nothing: `virsh define` takes no job | Under the job, in the pause, and under a lock of its file at Confirm |
| Backing chains, and which image is which | The job | Under the job, with libvirt's number for each image. An image that was closed and opened again at the same path has a new number. |
| Sizes, bitmaps, internal snapshots | The job, and QEMU's locks against `qemu-img` | Under the job. Bitmaps also in the pause, and before the resume. |
| The source's local bases, ISOs and config drives | Its QEMU's locks, and the job against a commit | Watched from before the hash: under the job, and in the pause |
| The destination's copies of those | decant's locks, from before the hash until its QEMU has its own | Watched from before the hash: after Prepare, and in the pause |
| The place of a copy | Its QEMU's locks, from Prepare on | Again under those, if it was written to after it was found blank |
| Marks on shared disks | They prove one moment. The destination then holds each file open. | Its QEMU's descriptors, after Prepare and before the resume |
| The images' names | Nothing | Under the job, and before the pause. A rename is [outside the fault model](bug-l26-swapped-images.md). |
| Network disks | Nothing | Name and size under the job; server and blocks in the pause |
| UEFI variables and the TPM | They are the running QEMU's, and travel in its state | Where they are kept, under the job. The destination reserves its files, and checks before the resume that they were written. |
| Files that only the definition names | Nothing. No QEMU has them open. | Under the job. A change on the destination during the move is no different from one after it. |

`virsh qemu-monitor-command` passes the job by. libvirt marks such a domain as tainted, and decant does not guard against it.

## Noticing a writer that ignores the locks

| | why not by itself |
| --- | --- |
| Hash again in the pause | Up to 90 s of downtime |
| The change time | libvirt changes an image's owner and label as any domain starts on it. |
| The modification time | A copy in place can keep it. And Nova touches a base whenever it uses one, so the moves of one drain would fail each other. |
| A lease, `F_SETLEASE` | It is broken by any open for writing, such as that of libvirt's labelling, and makes that open wait. |
| inotify | It tells of no write through a mapping or by Linux's AIO. |

So a file counts as written if inotify says so, if its size has changed, or if its time has and no change of attributes accounts for that. Outside the pause any doubt is settled by hashing again.
What escapes is a program that ignores the locks, writes through a mapping or by AIO, and then has the file's attributes set, all between Prepare and the pause. On a host with no inotify instance left, the file is always hashed again after Prepare, and its size and time alone count in the pause.

**A wrong guess.** We took it that a waiting QEMU locks its backing files, since `qemu-img commit` was refused in precopy. By QEMU's source it forbids nothing on an inactive image, and only the export of a copy makes one active. So the locks pass to the keeper process that holds a source's claims, which lets go once QEMU's own show, and outlives the agent.

**A second look is not quite the first.** By then the destination's QEMU has the images open. So the source does not have QEMU store its bitmaps again, and does not ask an NBD server for a greeting: `qemu-nbd --shared 2` is full by then. We missed the latter, and a test of the lab's found it.

The source takes no lock of its own. That would outlast a QEMU that a tenant has stopped, and refuse that tenant's `qemu-img commit` for a move that is already doomed.

**Test.** `checks/findings/files/changed-in-setup.py`, and the unit tests of `premises.rs` and `hashed.rs`.
