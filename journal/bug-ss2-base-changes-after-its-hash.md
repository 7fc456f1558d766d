# SS2. A local base that changed after its hash became the guest's

**Showed.** An operator updated a template on every host with `qemu-img commit`. QEMU's lock refused that on the source. On the destination it succeeded during Prepare, and the guest arrived on other contents.

**Cause.** The destination hashed the file with no lock, and later compared only its inode.

**Fix.** It hashes under the locks that QEMU takes on a backing file, and keeps them until its QEMU has its own. Both hosts [watch each hashed file](lock-first-then-look.md#noticing-a-writer-that-ignores-the-locks) until the commit. A dry run takes no lock.

The place of a copy had the same gap: it was found blank, and nothing held it until Prepare. What someone put there meanwhile was overwritten, or showed through a copy of the top image alone. A place that has been written to is now read again, under its QEMU's locks.

**Test.** `files/changed-in-setup.py` with `template`, `copied`, `late`, `source` and `place`, all of which fail on 4f8810de. With `touched`, a new time alone must fail no move.
