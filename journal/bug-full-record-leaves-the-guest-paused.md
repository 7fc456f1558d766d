# LM1. A record that was all but full left the guest paused on both hosts

**Found by** an outside test of limits. With disks whose paths left about 30 bytes of the record free, the source committed, and the destination then repeated "Argument list too long" without end.
Past that size, as with 220 disks on paths of 130 bytes, the dry run passed and the move failed.

**Cause.** The record was one extended attribute, of at most 64 KiB. It listed each disk's path twice, and grew by a stamp after the commit. A failure to record "may have run" was only retried.

**Fix.** Once the lists of regions, owners and proven files take 32 KiB, they go into a file beside the stand-in (`record.rs`). They change only before the commit, and the rest of the record has a bound.
So there is no limit for a dry run to check. A destination that cannot record "may have run" now offers the guest back.

To keep every record's lists in a file would have been simpler. But a file needs a page of `memory_dir`, and an attribute does not, so no domain could have left a host where that is full.

**Cost.** None for a domain with fewer than about 70 disks. 0.4.0 cannot read a record that has such a file, which matters only to an agent that is downgraded in mid-move.

**Test.** `libvirt/long-record.sh`.
