# GU13. Under the proxy, a copy overwrote an image that held data

**Found by** the tester of the guards.

**Showed.** `virsh migrate --copy-storage-all` through the proxy completed, and an image that the destination had at that path was gone.

**Cause.** The caller's order was taken for consent. So was a definition on the destination, for a device or an encrypted image.

**Fix.** One rule, whoever chose the place (`disks/copy_targets.rs`). A file with data is set aside, and the new one gets its owner and, for a caller, its backing file. What cannot be made anew must be blank.
An encrypted image shows that without its key: by an empty L1 table, or by zeros after its LUKS header.

A place that was chosen, and still read as zeros after 90 s, was taken for blank, though its data might lie further in. Now only a whole read counts. So that a large device can still take a copy, the agent reads on after refusing,
and a later attempt takes the outcome if the kernel has counted no write to it since (`disks/long_reads.rs`). A network image has no such counter, so it must be read in time, as a thin one is.
Saving a device's contents first would take as much space again, and longer than a controller waits.

The same rule keeps the definition of a lost VM from letting a later move overwrite its encrypted disk. A volume command during a copy finds the file under another name, or fails the move (`libvirt/volume-commands-in-a-copy.sh`).

**A copy to the network is refused.** What had stayed open was a blank network image that only a third host's domain names. Only the proxy's caller can name such a place, and agents under the proxy know no third host.
The server cannot tell either: NBD and iSCSI do not list their clients, RBD's watchers need Ceph's tools, and a domain that is shut off has no connection.
An attempt to find a sign failed: an export's listing, flags, size and map, as `qemu-nbd -L` and `qemu-img` gave them, were the same to the byte with no such domain, with one defined on a third host, and with that one running.
So no check on the two hosts can tell these apart. So the source refuses every such copy, and so does a destination, for an older source. Nova copies only local disks.

**Cost.** A device that holds an old copy must be zeroed before the domain comes back to it.

**Test.** `libvirt/copy-over-data.sh`, `libvirt/copy-places.sh`, `an_unfinished_read_proves_nothing_…`, and `an_image_that_no_agent_can_make_…` in `lab/tests/lab/disks/kept.rs`.
