# A soak of a domain's files

**The problem.** The other soaks judge a guest while it runs, and so its RAM. What was lost lay beside that: a TPM's state, UEFI variables, a checkpoint's bitmap, another domain's disk.
A running guest shows none of it, since QEMU and swtpm answer from memory. Only its next start does.

## Design

`checks/findings/files/soak.py SEED MOVES` has two hosts, and repeats this:

1. It makes a checkpoint, and orders a move: by the engine, by QEMU's stream, or through the proxy by either of those or passed on. Every sixth guest is paused first.
2. It strikes with one or two faults, on either host: a cancel, a kill of an agent, libvirtd, the proxy or QEMU, a power cut, a full disk, one of ten `virsh` commands, or a bystander whose disk is at one of the guest's paths.
   A fault is aimed at the copy, the pause, the guest's first write on the destination or the end; or a relay holds one of the calls that follow Prepare, Finish, Resume or Confirm. Every fifth move has none, and must complete.
3. It mends the faults, and does only what the docs ask of an operator, such as resolving a held copy.
4. It stops the guest, and starts it from its definition. The host that it has left is tried first: if that can start it, every write must be there too.
5. It makes an incremental backup from each checkpoint, and hashes the files of a shut-off domain on each host, and the base images.

**The guest** (`guest.c`) has no operating system. It writes in turn to a local disk, a shared one, a local overlay, its flash and its TPM, and prints each cell's old and new value. At boot it prints every cell.
All its copies append to one console file, so the judge (`judge.py`) reads one history. A lost write shows at the next start or before it is overwritten, and a second copy breaks the count of writes.

**The judge** lets a guest die only with its source's QEMU, or after the commit with its destination's. Even then it must start again with every confirmed write, and a backup may be refused but never be short.
A run fails if it never drew some kind, or if under a fifth of the moves by some way completed.

| choice | instead of | because |
| --- | --- | --- |
| The proxy's rig, in Python | The lab, or `hosts.sh` | It shares no code with decant, runs any release's program, and has a relay that can hold a call in the soak's own process. |
| SeaBIOS over a flash device | OVMF and Linux | QEMU and libvirt treat that flash as they do UEFI variables, and the guest boots in about a second. |
| Each host's `/etc` and `/var` on an ext4 of its own | A tmpfs | It can fill up, and `EXT4_IOC_SHUTDOWN` makes it forget what was not synced. |
| Faults dealt from a shuffled deck | Independent draws | 63 moves then draw every kind. |

**What it does not show.** Neither QEMU nor swtpm syncs a guest's writes to its flash or TPM. So before a power cut the soak syncs those two files, on a host where the guest has run; on any other, decant must have.
Shared storage is one tmpfs, with working locks, and never fails. No link is cut: `libvirt faults` and the other soaks do that. A seed fixes what is drawn, but not the timing.

## Runs

Each is of 63 moves, which take about 10 minutes on a machine that is busy with other work.

| decant | seeds | what broke |
| --- | --- | --- |
| f0f1ece6 | 2, and both failed | Six moves lost UEFI variables, and after two the guest could start on a stale disk. Six failed with no fault, and one hung. |
| 41214852 | 6 | [SO1](bug-so1-restarted-checkpoint-never-moves.md), [SO2](bug-so2-give-back-spoils-checkpoints.md) |
| 1dfdf4ba | 6 | [SO3](bug-so3-passed-on-leaves-a-stale-disk.md); [DI5](bug-di5-stream-loses-variables.md) with no dead agent; a disk that filled just before the definition made libvirt forget the running domain. |
| 8e31ca30 | 13, of which 7 passed | [SO4](bug-so4-aborted-copy-hangs.md); a stale disk could be started on after a snapshot on a destination that gave the guest back, and after a power cut in Confirm. |
| Just before f08bb6b6 | 8, none of which passed | [SO5](bug-so5-passed-on-keeps-its-definition.md), in six. The controller's moves by the engine were all refused, since the hosts lacked `nosymfollow` and a hook, which they now have. |
| aff92364 | 8, of which 7 passed | A destination lost power at Finish, and the source's QEMU was killed. No host could then know where the guest had last run, and the soak lacked the operator's step. |
| d829439f, with the tests' profile | 8, of which 7 passed | [SO6](bug-so6-failed-copy-hangs.md). The other 503 moves kept every confirmed write. |

**The soak's own mistakes.** The logs that tell where a guest ran were at first not mounted, so it resumed a stale copy itself; a new domain now proves that log. Its bystanders once had autostart, and changed their own files.
It took for hung a guest that `virsh managedsave` had saved in the pause, and the held copy of a passed-on call, which no report shows. It did not wait for the checkpoints that a restarted agent hands over after such a call.
Its hosts had no `decant` for the hook `decant-chains` to run. And it did not rename a source's files back when only a destination that had lost power could have known that the guest never ran there.

## At 0954467c

Five of eight fresh seeds passed their 63 moves, and each of the others had one wrong move. Seed 867327 found [SO7](bug-so7-resumed-source-leaves-a-copy.md).
In 144527 and 619794 the destination's libvirtd was killed in the pause of a passed-on call, and the source held its copy until it was resumed. That is what is left of [RD7](bug-rd7-precopy-to-a-dead-libvirtd.md).
