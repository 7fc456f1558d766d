# A neighbour's stop voided every copy ahead on its base

**XD4, its second half.** Found by an outside test of disks.

**How it showed.** With libvirt's default `remember_owner = 1`, each stop of a domain had all other guests on its base compared anew. The rigs had set 0.

**Cause.** libvirt opens a domain's images for writing as it restores their labels. The watch took each such open for a write.

**Fix.** Of a base, fanotify is asked for writes instead of closes, and its size and times are compared as before.

**Cost.** A write through a mapping is seen only by the time that it sets.

**Test.** `disks/neighbour-stops.sh`.
