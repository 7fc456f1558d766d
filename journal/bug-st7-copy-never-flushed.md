# ST7. A copy into a given place was never flushed

**Found by** the tester of the storage connectors.

**Showed.** A disk with `cache='unsafe'` was copied into an image that an operator had made. A power cut after `completed` lost data that was older than the guest's boot.

**Cause.** QEMU ignores flushes of such a disk, and the destination synced only the files that it had made.

**Fix.** It syncs every copy's place before Finish. A call that is passed on has no such moment, so it is refused for such a disk.

**Test.** `a_copy_into_a_given_file_is_flushed_though_its_disk_ignores_flushes`.
