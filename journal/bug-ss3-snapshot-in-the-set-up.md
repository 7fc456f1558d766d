# SS3. An internal snapshot that was taken in the set-up was lost

**Showed.** `virsh snapshot-create-as --no-metadata` of a local qcow2 disk succeeded during Prepare, and the move completed. Only the source's old file had the snapshot, and operators are told to remove that.

**Cause.** The source looked for snapshots as it marked the disks, before it had the job. The proxy did the same for QEMU's stream, with a shorter gap.

**Fix.** [The whole examination is made under the job](lock-first-then-look.md). The move fails, and the guest stays with its snapshot.

**Test.** `files/changed-in-setup.py snapshot`, also with `proxy-stream`. Both fail on 4f8810de.
