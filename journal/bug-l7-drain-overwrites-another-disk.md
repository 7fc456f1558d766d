# L7. A drain overwrote the disk of another domain

**Showed.** The destination had a shut-off domain with its disk at the same local path. libvirt mirrored the moving disk into it.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** The fallback asked for the copy, and nothing looked at the place.

**Fix.** The destination refuses a place that another domain names, by any path, or that holds data which this domain did not leave there. It makes a missing file itself. Claims are kept on disk, so that a retry works and a rollout can bring a domain back. A claim lapses if the file changes after the domain has gone ([docs/disks.md](../docs/disks.md#disks-that-are-copied)).

A claim used to be sealed with whatever the place held when the agent next looked, which could be 300 s later, or after the agent's absence. Now a file that has changed since it was claimed must be no newer than the end of the domain's QEMU in libvirt's log.

**Cost.** A place with no claim is read to its end, for up to 90 s. A copy that an earlier release or `virsh` left must be removed, or vouched for by a definition. A new file, `/var/lib/libvirt/decant/claims.json`.

**Test.** `libvirt/fallback-overwrites-disk.sh`, `libvirt/local-disk-written-unseen.sh` and `libvirt/local-disk-places.sh` in `checks/findings`.

**Second reader.** Three more files were overwritten, and now are not (`libvirt/local-disk-left-behind.sh`): a left copy that had become the backing file of a domain that is shut off, a disk that the domain had given up before it left, and a blank image with a data file. From the code, a write by someone else in the up to 300 s before a claim is sealed goes unnoticed.

**The windows.** A write still passed for the domain's within 5 s of a QEMU's end in a failed move, or within 15 s of its leaving a device, and a device's write beyond its first MiB was never noticed.
libvirt logs a failed QEMU's end before QEMU has closed its images. So the agent now keeps that QEMU's pid file open, whose `ctime` then tells when libvirt unlinked it. Only a write before that is the domain's, however late the agent looks.
Nothing tells whether a device has been written, short of reading it whole as the domain leaves, and a host is rebooted then. So a device must now be blank, or named by a definition of the domain, which replaces the 15 s and the hash.
It costs this: a domain comes back to a device, or retries a copy that has written to one, only once the operator has zeroed it or defined the domain there. A retry to a file may be refused if the agent was down as the move failed.
`libvirt/local-disk-written-at-once.sh failed` and `device` failed before. They replace `known_issue_l7_…`.

**An older time.** A file that was copied in with its own time, as by `cp -p`, passed for the domain's while the claim was not sealed. A time before the claim's now ends the claim (`l7_an_older_file_…`).
So a domain's own file is refused if the clock was set back that far meanwhile, or if the file had a time in the future.

**Left open then, and since fixed: see [copies overwrite nothing](copies-overwrite-nothing.md).** A file counts as the domain's for as long as libvirt has the domain. A file's times do not say who wrote, and QEMU writes until it has closed its images, so a stricter rule would refuse the retry of any failed move.
Nor is a writer noticed that sets the modification time back to one at which the domain had the file. The two tests `known_issue_l7_…` show these.
The change time was tried in place of the modification time. It notices the second case, but not the first. And it also moves with a `chown`, such as libvirt's after QEMU's end, so a domain could not come back to its own disk
(`local-disk-written-unseen.sh down` and `l7_a_claim_outlasts_a_change_of_owner_but_no_write` failed). That was undone.

**Second reader, of the seal.** A write between a power cut and the agent's start was overwritten (`local-disk-written-unseen.sh power-cut`). With no end in the log, a file must now be older than the boot.
The 5 s were also granted after a QEMU that had ended already, and no longer are.

**Third reader.** `migrate` in `hosts.sh` repeats only a move that a host was too busy to take, and the scripts that use it assert no less than before.

**Second reader, of the boot's time.** `local-disk-written-unseen.sh power-cut` and `a_qemu_that_has_ended_writes_no_more` fail with those mends taken out. The rest was only read, and no new fault was found. Where `/run` has no birth time, the place is refused.

**Second reader.** On a loaded machine, two runs each moved a domain with a local file there and back three times. Before each move, one was cancelled, one aborted and one had its new QEMU killed. None of the 48 attempts was refused.
A zeroed device is no qcow2 image, so there the way on is to define the domain, or to make a new image on it.

**Second reader, of the older time.** L7's cases passed, and no new fault was found. From the code, an equal time keeps the claim, so neither coarse timestamps nor a disk that the guest never wrote are refused.

**A tester** copied another image over the file that a domain had just left, while that host's agent was frozen, with a time of the day before, of then, and of the next day. Each was refused and kept, and an untouched file was taken.
