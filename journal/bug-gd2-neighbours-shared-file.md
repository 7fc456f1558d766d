# GD2. An arriving domain can empty another domain's shared file

**Found by** the tester of the guards' fixes.

**Showed.** A domain had a `<serial type='file'>` at the path of another's shared disk. That one was shut off, or named its disk by a link. The move completed, and the disk was empty. The source can write to that storage in any case.

**Cause.** `taken_from` compares the other domain's paths as text, and leaves out the shared files of one that is shut off.

**Fix.** A domain that is shut off still lends its shared files, as a rescue needs, but no disk as a log, a socket or variables. If an arrival overwrites a shared file, every path of the other domains is followed, and compared by inode.

**Cost.** Only such an arrival pays, with one look-up for each file of the host's domains. It was not timed.

**Test.** `a_log_empties_no_shared_disk` in `disks/file_conflicts.rs`, and a socket's case in `offer.rs`. Both failed before.
