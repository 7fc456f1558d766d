# A base that was written through a mapping, and then touched, passed for unchanged

**SS2's rest.** Found by a reading of the code.

**How it showed.** It was known from [the fix of SS2](lock-first-then-look.md), and had no test.

**Cause.** inotify tells of no write through a mapping or by AIO, and a touch accounted for the new time.

| try | what was wrong with it |
| --- | --- |
| Any open for writing is a doubt, and fails a move whose base has over 128 MiB | [A neighbour's stop](bug-neighbours-stop-fails-a-move.md) opens the base. |
| Only with a new modification time | A writer can put that back, and the old hash was then remembered for later moves. Nova's touch still failed a move. |
| **Only with a new change time, and read the file again at once** | |

**Fix.** Every write needs an open for writing, and gives a new change time, which no program can set. libvirt's stop makes only the first, and its label only the second. A thread looks at each hashed file ten times a second, and forgets either if it comes alone.
Both together are a doubt, which a new reading settles while the guest runs. Moves on one base share that reading. A write that inotify does tell of still fails the move even if the hash is the same afterwards, since the copy may have been filled from a base that was short.

**Cost.** Each touch has the base read again, on one core.

**What is left (XD4).** A doubt about over 128 MiB that is not settled by the pause fails the move, and the guest stays. The source puts the pause off for up to 8 s. The destination is not told that a pause is near, and has no message by which to put it off.

**A wrong guess.** A write to a mapped page that is already writable sets no time at all. So a file that has a writer as it is hashed stays in doubt until it has been read with none.

**Test.** `disks/base-opened-in-a-move.sh` with `touch` and `map`, on each host, and the tests of `vmm/src/disks/hashed.rs`.

**Still open on a tmpfs.** An outside test of the fix read a base through a mapping just before the pause, and then wrote to it. On a tmpfs that went unnoticed, and on ext4 it was caught. No fix was tried, and it has no test here.
