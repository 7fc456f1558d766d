# A soak of seeds

**The problem.** A seed puts a disk's blocks on the destination by four writers in turn: an earlier attempt or a copy ahead, the passes of a move, the mirror, and the relay that answers for it.
A write is lost if it falls between two of them, in a gap of a millisecond. [The soak of a domain's files](files-soak.md) writes 30 blocks a second to each disk, in 256 cells, and restarts its guest after every move.
So it would seldom hit such a gap, and never has the bitmap that a retry or the way back needs.

## Design

This is the soak as it was built for 0.4.0. [The busy soak](#the-busy-soak) says what it has gained since.

`checks/findings/files/seeds.py SEED MOVES` has the hosts, the faults and the judge of endings of that soak. A domain has one to three disks of 16 to 28 MiB, and moves to and fro six times. For each move it draws:

1. A copy ahead: none, a whole one, or one that is still under way.
2. What happens before the order: a restart, a write while the guest is off, a snapshot and its commit, a block copy, a resize, a backup, a checkpoint or a new definition; a write to the other host's seed, old file or base; or a kill, a cut, a full disk or a power cut on either host.
3. For half of the moves, one or two faults or commands. They strike at a share of the data, at one of ten commands to QEMU, or at one of libvirt's calls. Each of those commands also waits for up to 60 ms, which widens every gap.
4. For one move in six, a power cut of the destination right after it. The guest flushes and stops writing just before its pause, so that nothing but the move can have made its data safe.

Then the guest reads every block. **It is not restarted unless it has died,** so the next move finds the same QEMU and its bitmaps.

**The guest** (`writer.c`) writes, zeroes, discards and flushes, some hundreds or thousands of times a second, and prints each request. A quarter fall on 24 hot blocks, so that requests overlap.
**The judge** (`blocks.py`) keeps what each block may hold. A guest that runs on must find every write. After a restart it may lack only what no successful flush covered, and a discarded block may read as before or as zeros.
A move with no fault must complete, a tenant's command outside a move must succeed, and the guest's QEMU must keep no job, export or passing bitmap. A base, a lost guest's old disk, and an old disk that someone has written to must stay byte for byte.

| choice | instead of | because |
| --- | --- | --- |
| The guest reads its own disks | `qemu-img compare` | That needs the guest stopped, or a flush of qcow2's tables, which would hide what the next move must flush itself. It also serves LUKS and volumes alike. |
| A second script | More kinds in `soak.py` | Its seeds go on drawing what they drew, and a move here takes 7 s against 11. |
| A loop device for a logical volume | LVM | The lab's kernel has no device mapper. Neither has a world-wide name of its own. A thin pool's space is not covered. |

**What it does not show.** Every move is ordered by a controller: `soak.py` has the proxy, with seeds in each of its moves by the engine. Disks are small, so only a domain with several has more than two passes.
A seed fixes what is drawn, but not the timing.

## Planted bugs

`planted.py BUG` plays the kind of move that tests one rule, until the soak's judge objects. With `CONTROL=1` the same moves must pass.

| rule | bug | caught in move | by |
| --- | --- | --- | --- |
| 1. Something always records | `SeedBitmapLate`, `SeedBitmapGap`, `SeedLastPassSkipped`, `WayBackBitmapLate` | 1; the last in 2 | 170 to 516 wrong blocks |
| 2. A block is read after it is listed | `SeedReadBeforeFreeze` | 1 | 146 wrong blocks |
| 3. One writer at a time | `MirrorNotHeld` | 9 | 3 wrong blocks |
| 4. qcow2's tables are flushed | `SeedTablesUnflushed` | 1 | 64 wrong blocks |
| 5. The mirror ends with a real flush | `FlushAnsweredEarly` | 3 or 4 | A failed move: the relay's guard for open writes ends it before any data is lost. |
| An error ends the relay's stream | `FailedWriteForgotten` | 1 | 130 wrong blocks |
| Reads pass the page cache by | `SeedReadsCache` | 1 | 33 wrong blocks |
| Zeros are sent over an old copy | `StaleBlocksKept` | 1 | 4 wrong blocks |
| A seed is trusted only if nothing has changed | `ChangedSeedTrusted`, `LostBitmapTrusted`, `ShrunkDiskTrusted` | 1, 2, 2 | 191 to 1,177 wrong blocks |
| An old disk that may be needed is never written | `UnrelatedOldDiskReused`, `ChangedOldDiskReused` | 2 | The file has gone. |
| No guest can start on a seed | `LentSeedForgotten` | 2 | A file with the disk's name |

**Five were not caught** [at first](#the-five-planted-bugs):

| bug | aimed moves | why not | the test of that rule |
| --- | --- | --- | --- |
| `FlushPassesWrites`, `OverlapsUnordered` | 24, 32 | They need a server that reorders requests. QEMU's hardly does, even with a backlog after `SIGSTOP`. | `write_back`'s property test, which plants both |
| `SeedNotFlushed` | 8 | Probably since a seed is written with direct I/O, and the sync of its record commits the same ext4's journal. | The engine's `a_failed_write_or_flush_fails_every_later_pass` |
| `ResentZerosLeftOut` | 8 | The guest's zeroing is in the next bitmap, which sends that block again. | `what_may_have_landed_goes_again_with_its_zeros` |
| `SeedWritesUnderMirror` | 8 | The mirror must free a cluster and use it again in the moment before it is held. | `a_writer_shares_an_image_with_qemu_and_keeps_off_its_file_under_a_mirror` |

The last three tests assert their rules, but no target runs them with the bug planted.

**Wrong guesses.** A full disk was to show `FailedWriteForgotten`, but the watch on free space ends the move first; `chattr +i` on the open copy does show it.
The bytes on the wire were to show that a seed was used, but with disks this small the guest's RAM and its own writes are a fifth of them or more. The agents' logs say it instead.

## What it found

| what | where |
| --- | --- |
| A move aborts the source's QEMU, if a raw file with `cache='none'` ends in part of a block and begins with a hole. QEMU probes the alignment again at each change of its graph, and a hole makes that 4 KiB. | OS1, `odd-size.py`. Such a file is now refused, and the soak draws none. |
| `--prepare` right after a cancelled move says that the VM has nowhere to go. | Fixed in 687f3132c. |
| A write by `qemu-io` to a seed's file, during a pass of a copy ahead, reached the guest as 216 wrong blocks. The change time cannot tell it from the agent's own writes. | Fixed in 6377ecd0e, which has its own test. The soak writes to a seed only between passes. |

**The soak's own mistakes,** each mended after a run had failed for it: it cut the power before a new definition was synced; it counted an idle guest's lines across a restart; it ordered a move before the controller had seen a host come back;
it prepared both hosts at once; it allowed one bitmap for each seed, where there are two; and it expected a loop device to keep its name over a boot, as a logical volume does.

## A thousand moves

26 fresh seeds of 42 moves on 6a501880e, in the tests' profile, at a load of 70 to 100: 6 seeds on QEMU 7.2, 13 on 10.0 and 7 on 11.1. **It did not pass:** 20 seeds did, and of 1,015 moves six were wrong.
750 moved, 205 stayed, and in 54 a fault ended the guest. No block was wrong and no flush was lost, in about 1.5 million requests.

| seed, move | QEMU | what was wrong | cause |
| --- | --- | --- | --- |
| 997199, 3.0 | 7.2 | The guest stopped in a write, and its QEMU never answered again. No fault had struck its host yet. A copy ahead had begun 0.6 s before, and the move was being set up. The disk was qcow2 with subclusters and `detect_zeroes`. | [QH1](bug-qh1-nbd-server-ends-qemu.md), since fixed |
| 997199, 0.4 and 707667, 4.4 | 7.2 | "Need a root block node", in the move after one that had ended at its Suspend. Both domains had LUKS. | [LK1](bug-lk1-mirror-ends-in-a-pause.md), since fixed |
| 585819, 3.1 | | A volume was refused as not blank after its host's power cut. | A loop device's name does not outlast a boot. The soak's dry run had come too early to show that. |
| 397824, 2.5 | | A file could not be removed. | The soak's: `chattr -i` was lost in a power cut. |
| 174455, 4.0 | | A base had gone. | The soak's: it was not synced before a power cut. |

Seed 737185 ended early, since the soak took a locked base for a failure of its set-up, and 997199 was stopped before its last moves. Those three mistakes are mended.
Three seeds of `soak.py`, of 34 moves each, passed on a build with seeds from before the last fixes.

## The second thousand

`make seeds-soak`, with the tests' profile, on 12 cores at a load of 50 to 100, after the fixes of QH1 and LK1. **It did not pass:** 10 of 16 seeds did, and of 1,039 moves eight were wrong.
763 moved, 199 stayed, and in 69 a fault ended the guest. No move made a block wrong or lost a flush, in 1.7 million requests. Neither QH1 nor LK1 came again.

| seed, move | what was wrong | cause |
| --- | --- | --- |
| 451654, 6.4 | The guest stayed paused on its source. | [LS1](bug-ls1-suspend-after-the-guard.md), open |
| 451654, 7.0 | A blank file stayed on the destination. | [BF1](bug-bf1-blank-file-stays.md), fixed |
| 22607, 8.5 | 48 blocks of an encrypted qcow2 disk read as noise, after its QEMU was killed on the source. | QEMU's own: it punches a discarded cluster out before it stores the tables. `qemu-io` alone shows that. The judge now allows it for such a disk, until the next flush. |
| 375697, 7.5 | The move was refused, for a base that the soak had changed on the destination. | That is right once libvirtd has restarted, since its XML then lists the base. The soak now demands the refusal, and mends the base. |
| 375697, 4.0; 672336, 2.3; 115459, 10.2 | The order, or the dry run before it, was refused since a host did not answer. | The soak's: the controller noticed a cut only after it had ended. The soak now waits for fresh reports. |
| 118648, 9.4 | A copy ahead was refused for lack of space. | The soak's: the controller had yet to hear that the disk was freed. |

## The third thousand

16 more fresh seeds, with those changes of the soak and half of BF1's fix, on 7 cores at a load of 70 to 130. **It did not pass:** 15 seeds did, with 990 moves.
Seed 977383, on QEMU 7.2, met [LB1](bug-lb1-backup-meets-the-mirror.md) in move 6.0, and its next move failed for the libvirtd that had crashed. Its move 8.2 then never ended, which was not traced: that host still had the domain that libvirt had lost.
Of 1,030 moves that ended, 775 moved, 187 stayed, and in 66 a fault ended the guest. No block was wrong. The changes of the soak's judge and timing have had no second reader.

## The busy soak

**The problem.** 0.4.0 came through those three thousand moves with no block made wrong, and an outside test then lost data with it in ten ways, most with no fault.
The guest had one request in flight. Every host had ext4. No disk had an I/O thread, a filter or a base on a device. A tenant's command never met a pass at a chosen step, and a guest was seldom restarted after its move.

**Choice.** The soak was extended, and not replaced by the outside test's. That one's guest keeps its hashes in its own RAM, so it can judge nothing after a power cut. This one's ledger is on the console.

| now | for |
| --- | --- |
| Up to 12 requests in flight, about 500 a second, or 2,000 in a hurry. Zeros by request and as data, discards, and data and zeros in turn within one cluster. | SD1, SD10 |
| Each host has ext4 or XFS. A quarter of the disks have `copy_on_read`, and an eighth an I/O thread. | SD1, SD4 |
| An overlay on a shared device. A base that is listed nowhere, in the definition, or in the live XML too. | SD2, SD3 |
| A snapshot and its commit, each at one of a copy ahead's commands to QEMU. Other events in the middle of a copy that then goes on. | SD4, SD5 |
| Another writer of a running raw disk, after a copy ahead or in a move. The guest leaves 32 blocks to it. A base that is copied again in place. | SD6, SD7 |
| Every old disk must stay byte for byte. | SD8 |
| A restart and a second scan after four moves in ten. `qemu-img check` at each orderly stop. | SD3, SD10 |
| Storage that finishes writes out of order (`slow-writes.c`), and gaps of 0.5 s between commands. | The planted bugs |

**What it still does not show.** No request is smaller than 4 KiB. The guest never clears a cluster while it writes to it, since most QEMUs lose that write with no move.
A domain on a shared device meets no power cut: two hosts are known to share a loop device only while they have one boot ID. `chattr +i` may not fail the writes to an open file on XFS.

### On 0.4.0

Five seeds of five failed on 9ddefed3, with 12 wrong moves in 144. The causes are told by what was drawn, and were not traced.

| wrong moves | how | kind |
| --- | --- | --- |
| 5 | Another writer's 32 blocks were lost. | SD7 |
| 2 | A move of a disk with an I/O thread never ended, on QEMU 10.0. | SD1 |
| 1 | After a restart, 80 blocks of an overlay on a device had data in place of zeros. | SD3 |
| 2 | A disk under a filter had its old size, or its data from before a shrink. | SK2, SK3 |
| 1 | libvirtd 9.0 crashed. | Probably LB1 |
| 1 | After a way back and a power cut, one cluster had old data in place of zeros, on QEMU 7.2. | Not known |

Aimed at one kind of disk and move, it showed a base through an overlay in 2 moves of 4, and SD4 in 1 of 10. It did **not** show SD5 in 12, which rests on its own test.
Nor did it show SD10 in 18. With slow storage and long gaps on QEMU 7.2, 2 of 14 such moves had wrong blocks, so it now draws those there too.

### The five planted bugs

All 17 of `planted.py` were caught on 21cd377d, within three moves, and their controls passed. Three others went with the way back.

| bug | what it took |
| --- | --- |
| `OverlapsUnordered` | One write in ten waits for up to 100 ms on the destination. 3 and 4 blocks were wrong. |
| `FlushPassesWrites` | That was not enough, in 16 moves: the agent waits for the late write, which is only not flushed. With the last writes stalled and a power cut, 16 and 22 blocks were wrong. |
| `SeedWritesUnderMirror` | Clusters of 4 KiB, a seed, a guest in a hurry, and gaps of 0.5 s. 1 and 2 blocks were wrong. |
| `SeedNotFlushed` | **No guest sees it.** A guest that rests from the mirror's start, and a power cut, showed nothing. As read, a copy ahead flushes again as it seals, and a move as its mirror starts and ends. |
| `ResentZerosLeftOut` | **No guest sees it,** as above: whatever zeroes a block puts it in the next pass. |

`make planted-seeds` now runs the unit tests of those two with the bug planted, and each must fail.

### What it found

| what | ID |
| --- | --- |
| A destination that loses power at the pause aborts the source's QEMU, if a disk has an I/O thread. | SK1 |
| Under a filter: a grown disk arrives with its old size, or cannot move; nor can one that was block-copied under libvirt 9.0. | [SK2, SK5](bug-disk-changes-under-a-filter.md) |
| Under a filter, a shrink and a growth after a copy ahead bring old data back. | [SK3](bug-shrink-under-a-filter.md) |
| Subclusters under a filter abort QEMU 7.2 in a plain move. | [SK4](bug-subclusters-under-a-filter.md) |
| A repeated `--prepare` gives an old refusal. | [SK6](bug-prepare-repeats-a-refusal.md) |
| A copy ahead is refused since "the domain `decant-definition-probe` uses it". As read, a dry run beside it has defined the probe with the guest's disks, and `users` does not pass over that. | SK7, fixed |
| A copy ahead is refused as having no disk, if a snapshot or commit comes as a pass begins. As read, the sender lists the disks twice, and finds no match. | SK8 |
| Another writer of a volume during a move is not seen, and its write is lost. A fanotify group gets no event for a device unless it has `FAN_REPORT_FID`. | [SK9](bug-write-to-a-volume-is-undone.md) |
| A base shows through a flattened disk that has shrunk and grown again. | [SK10](bug-base-shows-through-a-regrown-disk.md) |

**One change of the judge.** After a source's power cut, 21 blocks of a disk with subclusters were wrong. The first had been under an unflushed write, and read as zeros.
For a write that begins in a new subcluster, QEMU 7.2 first zeroes the whole range in the file. `qemu-io` alone shows that, with a shutdown of ext4. The judge now allows zeros there, until the next flush. That has had no second reader.

**The soak's own mistakes:** a guest outpaced an unseeded mirror on QEMU 7.2 at 200 Mbit/s; a shared loop device outlived a power cut; a base was not mended if only the definition listed it;
a snapshot over a volume was taken in a copy ahead, and such a guest rightly cannot move; a stall lasted for longer than a pause may; and a host was asked before ARP had found it again.

### The runs

All had the tests' profile and fresh seeds, at a load of 40 to 95.

| build | seeds | moves | wrong | causes |
| --- | --- | --- | --- | --- |
| 6d25fe95 | 5, not fresh | 124 | 8 | SK1 to SK4; another writer in a move, since fixed; three of the soak's |
| 21cd377d | 13 | 473 | 6 | SK2, SK5, SK6, LB1; the subclusters; one of the soak's |
| 6db4a623 | 8 | 484 | 9 | SK2, SK7, SK8 twice, SK9, LS1; three stalls of the soak's. One seed ended early, for ARP. |
| f9563865 | 18 | 1,046 | 12 | Below |
| ca464a08 | 1, on QEMU 7.2 | 24 | 0 | |

**The thousand on f9563865 did not pass:** of 18 seeds, six each on QEMU 7.2, 10.0 and 11.1, nine passed and eight did not. One was stopped for lack of time, in a copy ahead with long gaps.
784 moved, 196 stayed, and in 54 a fault ended the guest. The seeds were 130829, 160634, 604702, 806731, 832573, 893778; 112270, 361238, 64651, 705252, 797520, 908599; 212803, 254054, 390822, 517875, 634583 and 743726.
About 160 moves had a LUKS disk, 210 a power cut, 80 a full disk, 620 a destination with XFS, and 330 a restart after them. The guests made over 4 million requests. `qemu-img check` found no corruption, and no write of a guest's own was lost.

| seed, move | what was wrong | cause |
| --- | --- | --- |
| 64651, 1.2; 517875 | Another writer's 32 blocks on a volume were lost. | SK9, since fixed |
| 832573, 4.5 | QEMU 7.2 aborted. | SK4, since refused |
| 832573, 5.4 | A base showed through. | SK10, open |
| 64651, 2.1 | A raw disk under a filter had been grown, and arrived with its old size. Its running guest had not seen the growth. | SK2, open |
| 112270, 9.0 | A copy ahead of such a disk waited for good. | SK2, open |
| 160634, 2.0; 893778, 5.4 | A move was refused after a block copy under a filter. | SK5, open |
| 893778, 7.4; 806731, 4.1 | A copy ahead of a disk with subclusters and a filter, on QEMU 7.2, was still at work after 120 s. | Probably the soak's gaps of 0.5 s, which a copy ahead no longer gets. Not traced. |
| 64651, 4.4; 705252, 4.1 | A copy ahead was refused, to a host that had kept a lost guest's definition. | The soak's: docs/seeds.md says so. |

After their fixes, the moves that had shown SK1 passed 21 of 21 times on the three QEMUs, and those of SK3 and SK9 passed 2 of 2 and 4 of 4.

**A cost.** With slow storage on QEMU 7.2, 6 of 20 moves of a busy qcow2 disk failed on f9563865, since the guest outpaced its copy. The others took 7 to 21 s, and no block was wrong.
On 9ddefed3 none of 14 failed so, and those that were right took 3 to 7 s. The two were not run side by side. SD10's fix, which makes zeros wait for their cluster, is the likely cause. That was [SK11](bug-busy-disk-is-outpaced.md).

## After the fixes of filters and unseen writers

Each run had a fresh seed, and the machine a load of 30 to 240. No block was wrong in any. **That is not the thousand moves that a pass needs,** and [LS1](bug-ls1-suspend-after-the-guard.md) still fails a run now and then.

| build | seeds | moves | wrong | causes |
| --- | --- | --- | --- | --- |
| c4307504 | 4 | 254 | 2 | The soak's: under QEMU 7.2 it drew subclusters with a filter, which [are refused](bug-subclusters-under-a-filter.md). It no longer does. |
| 86a6ceb0 | 2 | 126 | 2 | [SK13](bug-late-bitmap-stays.md), and [a stale arrival's copies](bug-defined-after-a-cancel.md) |
| A first form of the next | 2 | 94 | 9 | One slip of [XA3's fix](bug-defined-after-a-cancel.md), and eight of [the soak's own descriptors](bug-unannounced-writers.md) |
| Just before 233013f1 | 3 | 198 | 0 | |
| 233013f1 | 3 | 198 | 1 | LS1, in move 6.5 of seed 139079 on QEMU 7.2 |
| e243f373 | 2 | 48 | 0 | |

The judge's rule for subclusters has become [one for every qcow2 image](bug-zeros-under-an-unflushed-write.md), which has had no second reader.
