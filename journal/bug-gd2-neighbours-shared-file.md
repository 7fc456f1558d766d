# GD2. An arriving domain can empty another domain's shared file

**Found by** the tester of the guards' fixes.

**Showed.** A domain had a `<serial type='file'>` at the path of another's shared disk. That one was shut off, or named its disk by a link. The move completed, and the disk was empty. The source can write to that storage in any case.

**Cause.** `taken_from` compares the other domain's paths as text, and leaves out the shared files of one that is shut off.

**Open, with no attempt and no test.**
