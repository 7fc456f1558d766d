# Local disks beside the engine

## The problem

`virt-install` and Nova both default to local disks. Such a domain went only by QEMU's stream, which needed consent that makes every peer root. So under default settings it blocked a drain.

## The decision

The bulk of a disk is now [seeded](seeding.md), and the mirror copies all of one only if it cannot be.

QEMU's own `blockdev-mirror` writes to the NBD export that libvirt's Prepare makes, through the agents' relay. The jobs are completed in the pause, before the devices are saved.
The handover did not change: it commits only after a save, and a save fails unless the copies are whole.

A state machine with no I/O reads QEMU's reports. A job counts as whole only if it was seen *ready* after the pause, and then ended with no error. The model check runs it against two disks,
a writing guest, failing jobs, others' commands and deaths. It also finds five planted mistakes, such as using a report from before the pause, which one lock now rules out.

| question | options | choice |
| --- | --- | --- |
| Who copies | The agent, from the files | QEMU. A running qcow2 image cannot be read from outside, and QEMU has the dirty bitmap. |
| When | Beside the first round of RAM | Disks first. With `io='native'` each round drains the disks, and a drain waits for the mirror's requests with the guest frozen. For that too, a job on a slow link has [only one chunk in flight](bug-di10-cancel-crashes-the-source.md). |
| A fast writer | `write-blocking` from the start; an I/O throttle; the vCPU throttle | `write-blocking`, but only once the backlog fails to shrink. From the start, every guest's writes would wait for the link. An I/O throttle must be undone after a crash, and collides with `<iotune>`. QEMU 7.2 cannot switch, so there the move fails. |
| An overlay | Always flatten; always need the base | The source offers a proof of the base, and the destination says what it has opened below its new file. Anything but the same chain means a whole copy. The chain is left out of the live XML, or the next host would need that base too. |
| Bitmaps | Leave such a domain to QEMU's stream; read them through an NBD export; write them into the copy's file | Read from the source's image, where QEMU stores them as it gives up its disks, and put in the devices' stream as QEMU's `dirty-bitmap` section. The first was built first: it blocked the drain of any host with incremental backups, and a bitmap that showed in no XML needed a way to doubt the survey. An export is one more thing to clear up after a death. The copy's file is open in the destination's QEMU. The destination cannot ask its QEMU for the node's name, since libvirt keeps the monitor until Finish; it goes by the `index` in the XML. A backing file's bitmaps would have to be merged, and still need the stream. |
| Which files a source may name | All of `local_directories` | Only the places that it has claimed, in their formats, and read-only the files whose hashes it has given. |
| The default | No local directory | libvirt's default pool. If that is in truth shared, a copy would zero its own source, so the source sends its disk's proof, and a destination that matches any of it refuses. |

## A socket by path, not by descriptor

A descriptor looked like the way past AppArmor and SELinux. But QEMU's NBD client keeps only its number, and reconnects to that after an error. Under `strace`, with the server killed:

    4964  close(12) = 0
    6946  getsockopt(12, SOL_SOCKET, SO_TYPE, ...) = -1 EBADF
    6946  close(12) = -1 EBADF

The second thread would close, or speak NBD to, whatever got that number in between, and a failed move is just when QEMU opens its images again. One try on each of 7.2, 10.0 and 11.1 did not hit that race.
The socket is instead in the directory that libvirt makes for that QEMU alone, and is unlinked once the jobs have started.

## Ending a job whose relay stands still

A job ends only when its requests do. The guard first shut down QEMU's own end of the socket. But with a frozen agent's queue full (219 KB), the job was still `running` 80 s later:
QEMU polls for room to write, and a shutdown gives it only a hang-up. So the guard shuts down the agent's end, and reads it empty.

## What a large disk showed

One drain, on a machine with a load of 110, of a 200 GiB qcow2 image with preallocated metadata and 768 MiB of data, and two raw files of 1 GiB with 64 MiB each. It sent 933 MiB, and the three copies compared equal.

- It took 86 s, nearly all of it going through zeros at about 2.5 GiB/s. By `block/mirror.c`, QEMU reads a cluster that is mapped even if it knows it for zeros. No run of `virsh` was made beside it.
- The qcow2 copy took 794 MiB, and the raw one with `discard='unmap'` 64 MiB. The other raw one took its full size, as booked: the destination's QEMU allocates the zeros that it is sent unless its disk may discard.
  Giving it that would change what the guest's own discards do.

## A QEMU that misses writes

From 8.2 on, a mirror did not track writes while it listed the allocated clusters. QEMU's commit 0f51f9c342 mends that in 10.0.9, 10.1.5, 10.2.2 and 11.0. A job that marks the whole disk dirty at once has no such window.
By `block/mirror.c`, a full copy does so if it may not punch holes in its target, and from 10.1 on if it may. So those versions get that, and never a copy of the top alone. This is read from the source: no such QEMU was at hand.

## A copy that a power cut leaves

A destination that lost power between Finish and the definition kept a file with data, which barred every later move there. Removing it could lose the guest's newest writes, and renaming it at boot would hide
the very file that an operator needs. So a record that outlasts the reboot names the file, and it is set aside only when the same domain wants the place.

## What a fresh tester found

A fresh tester found and reproduced each of these.

| what happened | cause | now |
| --- | --- | --- |
| A shared block device in `local_directories`, of a domain that both hosts define, was all zeros after a move that said `completed`. | Only a marker told a place from its source, and none fits beside a device, a file that is mounted by itself, or in a read-only directory. A mirror first zeroes its target. | The source sends its whole proof, and any match refuses. An existing place is also refused if the proof is missing. A probe that writes would catch unnamed devices too, but would itself harm a shared one. |
| A VM was lost in postcopy, started on its source and moved again. Its flushed writes on the destination were overwritten. | A definition counted as an operator's word, but decant writes one itself for a lost VM. | A vouched file with data is set aside. A record of who wrote the definition would have missed a source that kept its own through a power cut. |
| A move left a disk's internal snapshots in the old file, which `doctor` says to remove. | The advice for libvirt's refusal was `virsh snapshot-delete --metadata`, and nothing looked at the image. | The source reads the header, and refuses. |
| A destination's QEMU that stood still froze the guest for 40 s: at the first connection, as a second disk's job started, or in a `virsh suspend`. | The source's QEMU waits with its main lock held. The stall timeouts count its reports, and none came. The agents still heard each other. | The mirror's calls have 10 s. |
| A bad sector on the source was blamed on the destination. | A job's error does not say which side it came from. | The message names both. |

What held: a guest that writes, discards, zeroes and checks four disks without a break read nothing wrong in five moves on each of QEMU 7.2, 10.0 and 11.1. Its disks were raw, and overlays of version 2, of version 3 and with subclusters.
A crash of QEMU 7.2 in that test looked like the survey's fault. It comes with no agent too, from `copy_on_read` under that guest.
