# L28. libvirt's own migration wrote old pages into a running guest's NVDIMM

**Showed.** With no fault. A guest whose NVDIMM was a file on the shared storage read older values than it had written, in 869 passes, though its move was cancelled and reported as `stayed`.

**Found by** a tester of libvirt's clients.

**Cause.** QEMU migrates that file as RAM, so the destination wrote each page of the precopy into the very file that the source had mapped. `virsh migrate` does the same, but here a drain chose it.

**Fix.** Neither way moves a domain that maps a file as a device's memory: an NVDIMM, virtio-pmem, a `pstore`, or a `shmem` whose role is `master`. `doctor` and the dry run say so, and the source looks again as a move begins.
The proxy's caller has chosen the destination, as Nova does for a namespace that it has allotted. So that move goes on if the file is under `/dev`, in `local_directories`, or has another path in the caller's XML.

**Cost.** Such a domain blocks a drain, even if its file is local: nothing says whose data the destination has at that path.

**Test.** `l28_a_file_that_is_mapped_as_memory_bars_a_move`, `l28_the_proxys_caller_may_move_only_a_mapped_file_that_is_not_shared`. `checks/findings/libvirt/shared-nvdimm.sh` failed before, with and without `proxy`.

**A tester** of the fix found no fault. The proxy still moved an NVDIMM in `local_directories`, and its guest read no old value. Both forms of the script fail on the earlier program, and assert all that the first did.

**An NVDIMM that only the definition had** was left behind, as that tester suspected. Now libvirt's own migration is refused for it too, as the move begins; the dry run does not foresee that, and the proxy leaves it to its caller. `checks/findings/libvirt/defined-nvdimm.sh` failed before.

**A tester** of the fix saw that script pass four times of four, and fail on an earlier program.
