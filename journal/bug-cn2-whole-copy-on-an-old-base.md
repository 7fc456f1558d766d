# CN2. A whole copy went into an overlay on a stale base

**Found by** the tester of the clients and connectors.

**Showed.** An overlay went from a to b and back through the proxy, with `--copy-storage-all`. At its next start the guest read the old base's data where it had zeros. If a's base had been deleted, it could not start.

**Cause.** The file that replaced the old copy kept the backing file of the old header, as a copy of a top image needs. Nothing had proven that file. The live XML ended the chain, so the waiting QEMU never opened it, and the check of its open files saw nothing.

**Fix.** The source marks each copy as flat that has all the guest's data and no proven image below it. The destination makes such a file with no backing file, and refuses a place whose header it cannot replace.

**Tests.** `files/copied-chains.py back`, which failed before, and `a_copy_with_no_proven_image_below_it_lies_on_nothing`.
