# Hashing a base once

**Problem.** An overlay of 256 MiB on a base of 4 GiB that both hosts had took 48 s, where virsh took 2.5. Each move ran `sha256sum` on the source, and then on the destination, and kept neither result.
Debian 12's `sha256sum` does 0.19 GB/s. A base over 8 GiB was not compared at all, and went whole.

**Choice.** Three changes, each with its own gain for that base, worked out from 1.7 GB/s of SHA-256 on one core:

| change | the two hashes take |
| --- | --- |
| None | 45 s |
| AWS-LC's SHA-256, on a thread that does nothing else | 5 s |
| Both hosts at once | 2.5 s |
| The result is kept | Nothing, the next time |

Together with seeding, the whole drain then took 3.9 to 4.0 s, and 1.2 to 1.3 s the next time ([the runs](../docs/results.md#local-disks)).

The limit of 8 GiB is gone. What remains is one of time: a reading is waited for until 90 s after it began, and then goes on for the next attempt.

## Both hosts at once

The offer carries the source's hash, so the destination used to hear of a base only when the source had read it. Now the controller first asks the source to begin, and passes the paths on to the destination.
No job is held yet, and a host of 0.3.0 answers that it has no such route, which is ignored. The proxy's source first asks whether an image is shared, so its destination begins when it says no.

| also considered | why not |
| --- | --- |
| A tree of hashes, on many cores | It would take about 0.5 s from the page cache, and gain little from a disk. But 0.3.0 knows only the plain hash, and a dry run's description does not name its destination, so a host would keep two kinds, and read a base for each. |
| Hash every base as the agent starts | It reads all bases of a fleet after each upgrade, also for VMs that never move. |
| Accept a base by its size and a sample, and compare the hashes before the pause | It hides the reading behind the copy. But a base that differs then fails a move that is half done, where now it is only copied too. |

## The proof that a kept hash still holds

[Within a move](lock-first-then-look.md#noticing-a-writer-that-ignores-the-locks) a file is locked and watched. That will not do between moves: a descriptor keeps a mount busy and a deleted base's space taken, and a watch misses a write by AIO once someone touches the file.

So a hash is kept with the file's inode, birth time, size and change time. No program can set the change time, and each write moves it, but for three cases in which nothing is kept or used:
a process has the file open for writing, which a read lease shows; the last change was within a tick of the clock; or the file is on a network file system.

libvirt's labels move the change time too. So once a move has seen, under its locks and its watch, that only attributes have changed, it keeps the hash under the new time. Any other `touch`, such as Nova's, costs one more reading.

A child process still does the reading, since a thread that waits for hung storage would keep the agent from ending.

**Tests.** `disks::bases` in the lab, and those of `hashes.rs`.
