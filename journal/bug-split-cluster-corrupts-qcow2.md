# R7-SD10. Zeros beside a write corrupted a qcow2 copy

**Found by** an outside test of seeds, under QEMU 7.2 and 10.0.2. About half of 200 flushed writes were lost, and `qemu-img check` found two guest clusters in one place.

**Cause.** The mirror has chunks of 4 KiB, so it can send a write and a zero write for one cluster at once, though the guest never did. If the rest of the cluster reads as zeros, QEMU widens the zero write to all of it, and frees it under the write.
That needs a zero cluster that keeps its place, as in a seed or a prepared image. QEMU's b8bfb1478d mends it, and opens the same race for unused clusters until 1d47eb6898.

**Fix.** A request that zeroes or discards has its clusters to itself, on both ways to a copy:

- The source's relay (`protocol/write_back`) holds back a request that shares a cluster with it. The destination names its copies' largest cluster in the invitation. For one of 0.4.0 the relay takes 2 MiB, which is qcow2's largest.
  Writes with FUA count too, which the relay used not to track.
- The seeding's writer does the same among its connections to QEMU, by 2 MiB, since there a wait costs no round trip.

| not chosen | why |
| --- | --- |
| Chunks of a whole cluster | A write of 4 KiB would cost 64 KiB or more. Nor do chunks bound the writes that a slowed guest passes through the mirror. |
| Keep any two requests in a cluster apart | Each such pair stalls the stream for a round trip. QEMU orders two writes itself, as it must for every guest. The mirror's node turns data that is all zeros into a zero write, so none passes for a write. |

**Cost.** A zero write waits one round trip if its cluster has a write in flight. It was not measured.

**Test.** `disks/split-cluster.sh`, which lost 136 of 200 writes without the fix. The relay's property test and a test of the writer check the order itself.
