# A soak of a domain's files

**The problem.** The other soaks judge a guest while it runs, and so its RAM. What was lost lay beside that: a TPM's state, UEFI variables, a checkpoint's bitmap, another domain's disk.
A running guest shows none of it, since QEMU and swtpm answer from memory. Only its next start does.

## Design

`checks/findings/files/soak.py SEED MOVES` has two hosts, and repeats this:

1. It makes a checkpoint, and orders a move: by the engine or by QEMU's stream, from a controller or through the proxy. The proxy's caller may add `--suspend`, its domain's own `--dname`, or one that must be refused. Some guests are paused first.
2. It strikes with one or two faults, on either host: a cancel, a kill of an agent, libvirtd, the proxy or QEMU, a power cut, a full disk, one of ten `virsh` commands, or a bystander whose disk is at one of the guest's paths.
   A fault is aimed at the copy, the pause, the guest's first write on the destination or the end; or a relay holds one of the calls that follow Prepare, Finish, Resume or Confirm. Of five moves, two have faults, two have [a tenant's event](#tenants-events), and one has neither and must complete.
3. It mends the faults, and does only what the docs ask of an operator, such as resolving a held copy.
4. It stops the guest, and starts it from its definition. The host that it has left is tried first: if that can start it, every write must be there too.
5. It makes an incremental backup from each checkpoint, and hashes the files of a shut-off domain on each host, and the base images.
6. It looks for the guest's variables and TPM keys on both hosts. A guest that lives, and was never held, must have them once.

**The guest** (`guest.c`) has no operating system. It writes in turn to a local disk, a shared one, a local overlay, its flash and its TPM, and prints each cell's old and new value. At boot it prints every cell.
All its copies append to one console file, so the judge (`judge.py`) reads one history. A lost write shows at the next start or before it is overwritten, and a second copy breaks the count of writes.

**The judge** lets a guest die only with its source's QEMU, or after the commit with its destination's. Even then it must start again with every confirmed write, and a backup may be refused but never be short.
A run fails if it never drew some kind, or if under a fifth of the moves by some way completed.

| choice | instead of | because |
| --- | --- | --- |
| The proxy's rig, in Python | The lab, or `hosts.sh` | It shares no code with decant, runs any release's program, and has a relay that can hold a call in the soak's own process. |
| SeaBIOS over a flash device | OVMF and Linux | QEMU and libvirt treat that flash as they do UEFI variables, and the guest boots in about a second. |
| Each host's `/etc` and `/var` on an ext4 of its own | A tmpfs | It can fill up, and `EXT4_IOC_SHUTDOWN` makes it forget what was not synced. |
| Faults dealt from a shuffled deck | Independent draws | 80 moves then draw every kind. |

**What it does not show.** Neither QEMU nor swtpm syncs a guest's writes to its flash or TPM. So before a power cut the soak syncs those two files, on a host where the guest has run; on any other, decant must have.
Shared storage is one tmpfs, with working locks, and never fails. No link is cut: `libvirt faults` and the other soaks do that. A seed fixes what is drawn, but not the timing.

## Runs

Each of these is of 63 moves, which take about 10 minutes on a machine that is busy with other work.

| decant | seeds | what broke |
| --- | --- | --- |
| f0f1ece6 | 2, and both failed | Six moves lost UEFI variables, and after two the guest could start on a stale disk. Six failed with no fault, and one hung. |
| 41214852 | 6 | [SO1](bug-so1-restarted-checkpoint-never-moves.md), [SO2](bug-so2-give-back-spoils-checkpoints.md) |
| 1dfdf4ba | 6 | [SO3](bugs-of-deleted-code.md#what-the-agent-could-not-know); [DI5](bug-di5-stream-loses-variables.md) with no dead agent; a disk that filled just before the definition made libvirt forget the running domain. |
| 8e31ca30 | 13, of which 7 passed | [SO4](bugs-of-deleted-code.md#hangs-in-libvirt-and-qemu); a stale disk could be started on after a snapshot on a destination that gave the guest back, and after a power cut in Confirm. |
| Just before f08bb6b6 | 8, none of which passed | [SO5](bugs-of-deleted-code.md#definitions), in six. The controller's moves by the engine were all refused, since the hosts lacked `nosymfollow` and a hook, which they now have. |
| aff92364 | 8, of which 7 passed | A destination lost power at Finish, and the source's QEMU was killed. No host could then know where the guest had last run, and the soak lacked the operator's step. |
| d829439f, with the tests' profile | 8, of which 7 passed | [SO6](bugs-of-deleted-code.md#hangs-in-libvirt-and-qemu). The other 503 moves kept every confirmed write. |

**The soak's own mistakes.** The logs that tell where a guest ran were at first not mounted, so it resumed a stale copy itself; a new domain now proves that log. Its bystanders once had autostart, and changed their own files.
It took for hung a guest that `virsh managedsave` had saved in the pause, and the held copy of a passed-on call, which no report shows. It did not wait for the checkpoints that a restarted agent hands over after such a call.
Its hosts had no `decant` for the hook `decant-chains` to run. And it did not rename a source's files back when only a destination that had lost power could have known that the guest never ran there.

## At 0954467c

Five of eight fresh seeds passed their 63 moves, and each of the others had one wrong move. Seed 867327 found [SO7](bug-so7-resumed-source-leaves-a-copy.md).
In 144527 and 619794 the destination's libvirtd was killed in the pause of a passed-on call, and the source held its copy until it was resumed. That is what is left of [RD7](bugs-of-deleted-code.md#what-the-agent-could-not-know).

## Tenants' events

The older soak could pass while a restart in a move's set-up lost confirmed writes (SS1). It struck only from Prepare on, and with one command at a time.

`tenant.py` draws one of eleven events at one of ten steps, from the order to the end:

- `virsh destroy` and `start`, with or without `qemu-img commit` between them
- `virsh reboot`, at the step or before the move; the guest's own panic, reset or power-off
- `virsh blockcommit`, and `qemu-img commit` into the destination's base
- an internal or an external snapshot, with or without libvirt's record

**The event is ordered.** The relays count decant's calls, and from the drawn one on they hold every call on both hosts until the event is over. A command that waits for the move's job gets 1.5 s, and then goes on beside the move.
Pages flow without any call, so in the copy and in postcopy the link is slowed too. The guest takes its orders from its serial port's scratch register, and prints each as it obeys.

**The judge** goes by the commands that were accepted. The guest must have booted as often as it would have with no move, and run or be off likewise. An accepted snapshot or commit must be in the domain's images after its next start, with the contents that it had.
A refused command is no violation, but for a start long before the pause. In the handover both hosts have a paused copy, and the guest may go on from the one that was not destroyed.

`EVENTS=all` makes every move an event's, and 114 moves then draw each at each step. A run of 80 draws about 30 of those 110 pairs.

| decant | seeds | moves | what broke |
| --- | --- | --- | --- |
| 4f8810de | 161614, 38348, 572232: all failed | The 27 by the engine of each | 67 of 81 left variables or keys (SS7). One lost confirmed writes after a commit (SS1), one a snapshot (SS3), one a reboot (SS4) and one a panic (SS5). One never ended (SO8). |
| 4f8810de, with the look for keys off | 38348 | Its other 53 | A lost reboot (SS4), and broken checkpoints (SS11) |
| c7d8fead | 41, 42: both failed | 160 | One wrong move each, both the soak's mistakes |
| 4dfcdbad | 61, 62, 63: the last passed | 220 | A lost guest started on blank variables, and a renamed TPM stayed: see [the record](record-at-66ae006c.md). The soak hung in 61's move 59, by its own mistake. |
| 66ae006c | 151842, 243712, 335511, 366853: all passed | 320 | Nothing |
| e0bcf506 | 70303, 482084, 774925, 941186: all passed | 320 | Nothing. Each had first made about 40 right moves at 66ae006c, and was stopped to free the machine. |

Those 640 moves had 240 events, in 106 of the 110 pairs, and 315,000 confirmed writes. In 63 the guest ended, by a fault or by its own event, and started again with every write.

4f8810de does not know `trust_peers`, so an unchanged soak ends there at its first move by QEMU's stream.

**Known issues failed it then.** A guest that stopped while QEMU's stream carried it broke its checkpoints (SS11), and the judge does not excuse that. Both restarts in the stream's pause failed for it at 8091aa28. None of the last 640 moves met it, so a fresh seed can still fail.

**The soak's own mistakes,** each mended after a run had failed for it:

- It took a destination's waiting copy for the guest, and demanded that the guest be off once that was destroyed.
- It took libvirt's copy of the blank template, and swtpm's file in flight, for copies of the guest's state.
- It demanded a checkpoint that was made in a waiting QEMU which a fault then killed.
- Its operator insisted on resuming a paused guest's held copy, though decant said to discard it.
- Its operator did not rename a lost guest's variables and TPM state back, nor remove what a held move had left. Both steps are new since 4f8810de.

## `make files-soak` on the release build

Eight fresh seeds of 80 moves, at a load of about 50, with the product's code as at b21c3ee8. Five seeds passed. In the other three, five moves were wrong, and no write was lost. An earlier 640 moves, on debug builds, had all passed.

| seed, move | what was wrong | the move |
| --- | --- | --- |
| 818329, 29 | The source keeps its renamed TPM state. | QEMU's stream, with `virsh desc` on the source at Confirm. |
| 258333, 19 | The same. | The tenant restarted the guest on its destination in postcopy. The move ended with "could not have its definition locked: Is a directory", which looks like a bug of its own. |
| 258333, 29 | The guest's host keeps a saved copy in `/var/lib/libvirt/decant/files`. | QEMU's stream, in the domain's second move. |
| 691752, 74 | The same. | The proxy's stream, in its third. |
| 258333, 76 | A checkpoint is broken. It looks like SS11. | |

The first four were [SS13](bug-ss13-copies-of-keys-stay.md). The last, a restart at Prepare, did not come back by itself, and we take it for [SS11](bug-ss11-shutdown-breaks-checkpoints.md).

## After SS11 and SS13

Debug builds, at a load of 60 to 130. The soak now counts the copies of a guest's keys after `vm resolve` too.

| decant | seeds | moves | what broke |
| --- | --- | --- | --- |
| c4a5c243 | 432911, 669539, 686146, 976626: three passed | 320 | In 432911's move 41, [a snapshot inside the check of the bitmaps](bug-so8-snapshot-before-the-resume.md) was lost. |
| 041424e8, but for that commit's last change to the check; with the ledger and the one set-up | 8045, 29360, 30991, 35287, 763393, 861057, 922584, 952248: seven passed | 640 | In 8045's move 34, a restarted guest was [still refused for its old TPM's failure](bug-ss10-failed-tpm.md). |

No write was lost, no key stayed, and no checkpoint broke. Both causes are fixed, each with a test of its own. The soak has not run since.

## On the release build of 00a26c72

Eight fresh seeds of 80 moves, at a load of 20 to 45. Five passed, and 637 of the 640 moves were right. No write was lost, and no key stayed.
In the other three (205194's move 25, 92874's 38 and 998253's 43) the move was refused at its start, with "libvirt migrates no domain that has a block job". That is SO11, and was not traced.
The soak's judge takes a backup just before each move, and the controller refused from its host's last look, which can be 5 s old. We had suspected the partial scans of fc63b9c3, but those never pass over such a domain.
`vm migrate` now waits, as it does for a VM that is settling, while the cause is one that passes by itself (`libvirt/job-just-ended.sh`).

## With seeds

The release build of 536d70be with the fix of KS2, at a load of 60 to 90. Eight fresh seeds of 63 moves: 6692, 7281, 286878, 331279, 409368, 425392, 538277 and 685769. Seven passed, and 502 of the 504 moves were right.

| move of 538277 | what was wrong | cause | fix |
| --- | --- | --- | --- |
| 39 | The source started the guest on its old disks, so confirmed writes were missing (PD1). | Under the proxy, `virsh desc` came after the pause, so the source kept that definition. A completed move left the disks to its caller, whatever had become of the definition. | They are left only if no definition stays, or the caller has asked for one. Otherwise they are set aside, as under a controller. That also covers a definition that the destination could not take. `files/edited-in-handover.py` |
| 55 | A failed move never ended. The guest ran on, and was listed as `leaving` (SP1). | A tenant's snapshot had waited for the job, and came before the spare bitmaps were removed. QEMU changes no stored bitmap of a read-only image, and the agent tried for ever. | A stored spare in such an image stays. Removing the spares before the job ends would only have narrowed the gap, since an agent can lose its job. `files/snapshot-as-a-move-fails.py` |

On the same build, the 26 first reproductions of SS1, SS2, SS4 to SS10, DS1, FR1, FR4, SRE1, SRE3, SRE4 and SRE6 all ended well, DS1's two after 25 rounds each.
Their first run was given up after three had failed in their set-up: their guest's source no longer fitted `machine.h`, and four of its lines were mended.

## After PD1 and SP1

A debug build with both fixes, at a load of 100 to 140. Eight fresh seeds of 63 moves: 161434, 263151, 270261, 376507, 759600, 882617, 916297 and 967522. Six passed, and 502 of the 504 moves were right. No write was lost. Neither of the other two is fixed, or has a test.

| seed, move | what was wrong | what the logs show |
| --- | --- | --- |
| 270261, 43 | A checkpoint of the shared disk was broken, so libvirt refused an incremental backup (SP2). | The destination's QEMU was killed in Finish, and the guest was given back. A tenant's snapshot had waited for the job. It probably made the image read-only before the spare could take the broken bitmap's place. Before SP1's fix that would also have kept the move from ending. The repair would have to come before the job ends. |
| 759600, 62 | A guest was left off after `virsh reboot` (SP3). | It powered off just as QEMU's stream began. The job was to give way, but libvirt's Perform had not aborted 30 s later, when libvirt's own reboot timed out on it. Why it did not abort is not known. |
