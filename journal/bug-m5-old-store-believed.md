# M5. An old store was believed from its second term on

**Showed.** A host was called drained, and the store was put back. The first term ended before it heard an agent. The second noticed nothing, and sent the host a VM.

**Found by** the reviewer of the controller, in the review of 1d217ea.

**Cause.** Agents were compared with the last term and count of saves, which each new term overwrote. Terms are used again after a restore, so a table of them would not do either.

**Fix.** Each term starts at a random revision, and the store keeps the gaps between its terms (`store/lineage.rs`). An agent that remembers a position in a gap was told of a save that this store lacks, however much later it is heard. Agents of earlier releases serve as witnesses unchanged. What has been allowed for is now in the store too, and no longer in a controller's memory, where it hid a later restore.

**Cost.** Two new records, `gaps` and `witnesses`. An agent that was silent for 256 terms may raise a false alarm.

**Test.** `fleet/src/store/mod.rs`: `an_old_or_lost_store_is_found_out_however_many_terms_have_passed`.

**Second reader.** Controllers of this release took turns with those of 1d217ea, and of the first release, for nine terms on one file and on one etcd, with moves and boots in each. None took the store for an old one.
